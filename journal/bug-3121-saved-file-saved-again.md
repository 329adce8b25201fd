# Bug 3121: saving a state again, with its file, stopped the worker

**Found by** an independent tester, a model, in plain use. **Fixed.**

**How it showed.** A command saved a checkpoint, was retried, and saved what it had been given with one field changed. Its next run never started, and the worker stopped 10 s later.

**Cause.** Each state owned the spooled files that it named, so the old one removed a file that the new one named too. The `OSError` from making the task's line was then taken for a process that could not start.

**Fix.** A spooled file has one owner, which all that name it share. An `OSError` in preparing a task fails only that task.

**Test.** `tests/transfers/test_command_files.py`, for the first half.
