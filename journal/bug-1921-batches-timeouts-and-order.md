# Bug 1921: a batch's tasks timed out for other tasks' calls, and could get each other's results

**Found by** an independent model tester of handlers with `batch=`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A handler sorted its list in place, as for padding, and returned a result for each task in the new order. Tasks were sealed with each other's results. | Results were paired with the first order. | Either order could be meant, so such a call is split like one that raised, with a warning. |
| With calls of 0.5 s and a `task_timeout` of 2 s, one bad row timed out good ones. | A task's time ran through each split call, and through its wait behind sound calls. | When a call starts, its tasks and those that wait for it are excused the time since the last start. A hung call starts no other, so those behind it still time out. |
| An async half that hung held up the other half. | One coroutine called both in turn. | Each half is a call of its own. |

**Tests.** The last three in `tests/worker/test_batches.py`.

**Cost.** A handler that sorts in place is called many times over, until its author heeds the warning.
