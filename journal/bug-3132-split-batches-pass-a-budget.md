# Bug 3132: split batch calls passed a budget

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** With `batch=32`, calls that spent and then raised used $140 of $40, where the stated bound is $72.

**Cause.** Each half was called again at once. Only a `Retry` asked whether budget was left.

**Fix.** After a call fails, each task that has spent asks, as before a `Retry`. One with no budget left waits as after a `Retry`, and keeps its seat.

**Cost.** One commit before each split of a call that has spent.

**Test.** `tests/worker/test_batches.py`.
