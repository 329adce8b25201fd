# Bug 233: a cancel while an isolated handler set a `multiprocessing.Value` hung all later tasks

**Found by** an independent model tester of the changes to workers. Earlier releases have it, and the fix for bug 175 missed it.

**How it showed.** A handler set a shared counter in its loop. After four cancels every input was short, and the worker stayed live.

**Cause.** A `Value` or an `Array` copies its lock's methods when it is made, so `.value` took the lock off the record by which a dead process's locks are given back.

**Fix.** Each process gives them the recording methods, as it does for conditions.

**Test.** `test_a_process_that_dies_while_it_sets_a_shared_value_gives_back_its_lock` in `tests/worker/test_shared_locks.py`.

**Cost.** Each use of `.value` is now recorded. Not measured.
