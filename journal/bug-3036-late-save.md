# Bug 3036: a command's late save became its next task's state

**Found by** an independent model tester of the promises.

**How it showed.** A command put `task_id` in its replies, but not in its saves, and wrote one just after a reply. The next task retried, and sealed `complete` with the other input's answer.

**Cause.** A note with no id went to whichever task the process had by then.

**Fix.** After a process's first task, such a note is refused, and fails the task with the cure. For spend, see [bug 3185](bug-3185-nameless-spend.md). Once any process of the command has written one, each is used for a single task, with a warning.

**Dropped.** To refuse alone would fail every second task of a program that works today. To drop the note quietly would lose a save that nobody is told of.

**Cost.** Such a program is started afresh for each task, and may lose one attempt for each process that it had at that time.

**Test.** `tests/worker/test_commands.py`.
