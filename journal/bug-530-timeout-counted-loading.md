# Bug 530: `task_timeout` counted the loading of a task's process

**Found by** two independent model testers: of workers, and of public reports.

**How it showed.** With a hook of 4 s and a timeout of 2 s, tasks of 0.2 s failed as having run too long. Their handler was never called.

**Cause.** The timer started when the task got its slot.

**Fix.** It stands still while a new process, isolated or a command, has yet to read the task.

A process that hangs before it reads looks the same, and must still lose its seat. So the wait is bounded by the longest of: ten timeouts, three times the longest start seen, and
10 minutes for an isolated handler or 15 s for a command. A command that loads only after reading its line is still timed from then.

**Tests.** `tests/worker/test_loading.py`.

**Cost.** A task whose process hangs at its start fails that much later. A loading process's pipe is looked at 20 times a second.
