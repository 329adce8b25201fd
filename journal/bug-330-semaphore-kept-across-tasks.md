# Bug 330: a semaphore that an isolated process kept across tasks was not given back at its death

**Found by** following a lead from a reading of the fix for bug 175.

**How it showed.** A `per_process` hook, or a background thread, took one of a shared semaphore's two places. The process crashed in a later task, and the place was lost for good.

**Cause.** At a task's end, whatever the process had taken from a semaphore counted as a signal that it had used up.

**Fix.** What a hook took, and what a thread holds in a `with` block, stays on the record.

A bare `acquire` in a task that ends without a `release` still counts as a signal. A consumer does just that, and to give it back would announce an item that does not exist.

**Test.** `test_a_semaphore_kept_across_tasks_is_given_back_and_a_signal_is_not` in `tests/worker/test_shared_locks.py`.

**Cost.** None known.
