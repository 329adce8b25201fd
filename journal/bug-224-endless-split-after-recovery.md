# Bug 224: after a forced recovery, rounds waited out their deadlines for workers that did not exist

**Found by** an independent model tester of the recovery fixes. The fix for 131 caused it, and it was never released.

**How it showed.** With two of four nodes lost and recovered from, rounds of six seats and four workers were `partial` with two seats unknown, on every shard.

**Cause.** As in 223, but in shards' leaders: the dead nodes were still a majority of some group in the view, so each leader believed in a split.

**Fix.** The same. Reports name the recovered groups too.

**Tests.** `tests/faults/test_recovered_splits.py`, and the last of `tests/seats/test_hearing.py`.

**Cost.** None.
