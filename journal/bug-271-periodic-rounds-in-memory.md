# Bug 271: a fast periodic job with a long `late_window` kept 360,000 rounds in memory

**Found by** an independent model tester of guards, by reading.

**How it showed.** On a bench, 10,000 such rounds took 10 MB, and held the loop for 58 ms at each snapshot. `every=0.01` with `late_window=3600` keeps 36 times as many,
which would cost the shard's other jobs an election at each snapshot. The full hour was not run.

**Cause.** The limit of 50,000 sealed rounds, and the early retirement of rounds that can have no late work, left out periodic jobs.

**Fix.** Once a periodic job holds 4,000 sealed rounds, which the default window never gives, those that can have no late work retire early. At 50,000 it skips starts and says why.

**Test.** `tests/rounds/test_room.py`.

**Cost.** A job whose window is over 50,000 periods, and whose rounds leave seats unanswered, now skips starts.
