# Bug 240: a worker with two of a panel's tags kept a vacant seat unknown, so the round was `partial`

**Found by** an independent model tester of the fixes to seats. The fix for 130 caused it, and it was never released.

**How it showed.** With no fault, a panel of four `x` and four `y`, three workers of each and a slow one of both waited out its deadline.

**Cause.** The roll is called for each tag. A worker that was running one tag's seat was on the other's roll with no receipt, and no seat of that tag was owed for it.

**Fix.** Gateways name the seats of workers that have several of the panel's tags. A tag's roll accounts for those that hold another tag's unanswered seat.

**Test.** The last of `tests/seats/test_panels.py`.

**Cost.** 16 bytes in a round's report for each such worker. Not measured.
