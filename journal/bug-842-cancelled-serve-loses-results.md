# Bug 842: cancelling `serve()` lost finished results

**Found by** an independent model tester of recent fixes.

**How it showed.** Of 16 results of 100 KB that were in hand at the cancel, one was counted.

**Cause.** The worker wrote them and closed. A gateway drops the results that still wait there when their worker goes.

**Fix.** Within its grace, a connected worker waits for the outcomes of results whose deadlines have not passed, as it does for its saves. Others get a second.

**Test.** `tests/worker/test_cancelled_serve.py`.

**Cost.** A cancel with results in hand takes a commit longer, or up to the grace while their shard has no leader.
