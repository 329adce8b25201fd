# Bug 218: after its near follower was lost, an idle shard called itself overloaded for good

**Found by** an independent model tester of the core.

**How it showed.** One replica was 90 ms away, and the other follower was killed. A job of six seats then skipped 117 of 127 starts, with no end.

**Cause.** Lag included the time by which a commit exceeded the quickest of the whole term. No shedding could bring that down.

**Fix.** The quickest commit is taken over the last 3 s. One that takes over 0.3 s still counts as lag, however usual it is.

**Test.** The last of `tests/rounds/test_overload.py`.

**Cost.** Commits that are all slow by less than 0.3 s stop counting as lag after 3 s. Starts may still be shed for a few seconds after such a loss. [Measured timers](measured-timers.md#shedding) later ended that for light entries.
