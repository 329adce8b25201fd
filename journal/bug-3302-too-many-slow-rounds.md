# Bug 3302: slow rounds past a leader's capacity seal late

**Partly fixed.** It was found while [pushing open rounds](limits.md), on three nodes of 8 cores:

    python tools/storm/pushed.py scenarios/many-slow-rounds.toml --scale 2 > twice.toml

**How it showed.** At 2,000 rounds a second, two runs had 18,621 and 9,522 seals that came over a second past their deadline of 45 s, the worst by 15 s. At 1,400 there were 720.
Under a fifth of the starts were skipped for the first 40 s, and then up to all of them. One failover took 12 s. Starts were still skipped 14 s after the load had fallen to a fifth, where promise 3 allows 5. Nothing was lost.

**Cause, as far as it is known.** Each leader's core is full, with about five entries a second, of 110 to 190 ms. Of the replicas' 4.5 cores, the meter gave 0.90 to history's threads, 0.72 to `Machine.apply`, 0.40 to dealing new rounds and 0.51 to looking at open ones.

- The limit on a shard's load counts such a round as 805 seats, so it admits about 870 a second. A leader carries about 330 through a failover.
- Shedding follows lag. A round's results and its seal come 12 to 45 s after it starts, so by the time that lag shows, tens of thousands of rounds are open, and a skipped start spares little for 15 s.
- Openings take most of each long entry, and the looks that close rounds get what is left.

**What was fixed.** Half of the late seals were of the 100 jobs that start five rounds a second, and closed at their deadlines though they were complete long before.
A turn gave a job one look, and only twelve overdue rounds went out of turn in an entry, which is 60 a second. Overdue rounds now get up to 25 ms more in each entry, by turns among their jobs.

| | Late seals before | After |
| --- | --- | --- |
| `tests/seats/test_overloaded_looks.py`'s bench, with 250 rounds a second and looks of 0.8 ms | 480, the worst at 15.6 s of a deadline of 12 | 0, and 12.2 s |
| The same, with looks of 1.2 ms | 1,235, and 18.8 s | 6, and 13.1 s |
| Three nodes at 1,400 rounds a second: one run each, on other machines, and with the other changes up to ea711cda | 720, with 21% skipped | 0, with 0.6% skipped |

2,000 rounds a second were not run again. Shedding still comes late.

**What would cure the rest** is a bound on open rounds that follows from their cost at the seal, and is applied before there is any lag. That was not built.
More shards move the limit: with six, 1,400 rounds a second kept every promise.

**Test.** `tests/known/test_3302_too_many_slow_rounds.py` gives the controller's model 15 s of work at twice its capacity. Its lag reaches 15 s. It shows the second cause alone.
