# Bug 3305: each entry went through every job that had a reader

**Found** by the meter, in [one busy job among 6,000 idle ones](limits.md), each with a reader. The replicas took 2.4 cores for only 100,000 results a second, and 0.5 of those were in `Reads._wake_changed`.
No promise broke at that size. At the limit of 20,000 jobs on a shard, it would take about 20 ms after every entry, which is nearly all of the leader's core.

**Cause.** A seal wakes its own job's readers. But a job can also end, or have withdrawn rounds come to their turn, in an entry that has no seal. So after each entry the leader compared the counts of every job that was waited for.

**Fix.** With over 256 such jobs, it rests for 20 µs for each after a comparison, and then makes any that it missed. That holds the cost to about 5% of a core, at any size.
The price is that a reader among 3,000 hears up to 60 ms later that its job has ended, and one among 20,000 up to 0.4 s later. Seals that an entry carries do not wait.

Having the machine list the jobs that each entry changed would delay nothing. But a follower's end depends on its whole chain of sources, and one change that was left off the list would leave a reader waiting for 30 s.

**Test.** In `test_woken_readers.py`, 101 entries beside 5,000 readers make at most 60,000 comparisons, where they made 505,000, and the last entry's change is not missed. The gain was not measured on real processes.
