# Bug 379: `map` left the fleet idle while it asked one input again

**Found by** the project's own `test_full_fleet.py`, which failed in 3 of 10 runs beside other tests: the scarcest pool was 73% to 78% busy, against a bound of 85%.

**How it showed.** In mid-run, no new input started for about 7 s.

**Cause.** Seals are given in order. An input that is asked again goes to the back of the job's queue, so it takes as long as the whole window does.
The window counted the finished inputs behind it, and took no new ones. Runs passed when an early round happened to last until its deadline: that raised the count of open rounds, which the window follows.

**Wrong guess.** Suspects, which hold new inputs back by design. The failed run that was traced had none.

**Fix.** While the first input is being asked again, up to 4,096 finished ones behind it take no room. A `window=N` is kept to, as before.

**Test.** `tests/client/test_window.py`. The fleet was then 93% to 95% busy in 10 runs. In six runs at once on 20 busy cores, and in two that shared their cores with other tests, it was 81% to 87%; the two that were traced had dips throughout and no stall.

**Cost.** The driver holds those inputs and their seals meanwhile. The limit of 1 GiB of inputs stands.
