# Bug 225: the fix for bug 132 struck idle workers in rounds that nobody answered

**Found by** an independent model reviewer of the changed tests, by reading.

**How it showed.** A worker missed one deadline. Its provider then hung for every worker through three rounds, and that worker alone was benched.

**Cause.** Each further task of a worker that had missed was watched, even if the worker was idle or the task was sent late.

**Fix.** Only a task that is sent in good time, to a worker that is still busy, is watched.

**Test.** `test_rounds_in_which_nobody_answered_do_not_bench_a_worker_that_once_missed`, in `tests/seats/test_benching.py`.

**Cost.** None.
