# Bug 235: with `attempts=1`, a command that exited with status 0 and no reply ran twice for one seat

**Found by** an independent model tester of the changes to workers, and by an independent model reviewer. The fix for bug 146 brought it, and no release had it.

**How it showed.** A kept program read its task, acted on it and exited. Given `a` and `b`, it ran `a`, `b` and `b`.

**Cause.** A clean exit was taken for that of a program which had only read ahead, so the task went to a new process.

**Fix.** A task moves to a new process only if none of its request was read. What a program has read, it may have run.

**Test.** `test_a_task_that_a_program_has_read_is_not_run_again` in `tests/worker/test_children.py`.

**Cost.** A program that reads a task ahead and then exits fails that task, as in every release.
