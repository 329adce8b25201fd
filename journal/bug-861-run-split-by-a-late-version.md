# Bug 861: an `enqueue` was split when the job's last version came up late

**Found by** an independent model tester of the clients.

**How it showed.** 100 inputs were queued with no worker live. One version graded 41 and another 59, which the collecting `map` paid for again.

**Cause.** Rounds that open under the only live version bind nothing until one has a grade. The version of the job's last grade then came, needed no trial, and took the rest.

**Fix.** It too waits while the run has rounds open under another live version. Their first grade binds the rest.

**Test.** The last in `tests/seats/test_failing_version.py`.

**Cost.** No further input of that run starts until one of those rounds has a grade, or all have closed.
