# Bug 3021: after a forced recovery, one key sealed with another's results

**Found by** a model's audit of the promises, on real processes.

**How it showed.** A leader logged round 2 for key x, and never committed it. The others gave round 2 to y, and died while workers ran it. The first node was recovered, and x was `complete` with y's results.

**Cause.** An old ticket stands if its round had opened when the epoch ended. But the recovery itself commits the survivor's last entry, which the lost history may have replaced.

| Option | Verdict |
| --- | --- |
| Bind each ticket to its question's hash | A gateway checks tickets with no state, so each result would carry the hash. That is on the storm's path, and in a released protocol. |
| Have the forced leader say whether it knew of the commit | A second leader of that epoch could not tell its own knowledge from the first's. |
| **The rounds that the last entry opened take no old ticket** | Chosen. One entry is in flight at a time, so no other can be in doubt. |

Those rounds stay open, and their seats are dealt again. A snapshot keeps the bound, since `apply` must not depend on where one was taken. It holds from shard format 10.

**Test.** `test_a_round_that_only_the_recovery_may_have_committed_takes_no_old_ticket`. The script holds: three workers ran x.

**Cost.** After a forced recovery, the tasks of those rounds run again even if the entry had committed.
