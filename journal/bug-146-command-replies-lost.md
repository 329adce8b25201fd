# Bug 146: a command's value was dropped, and a program that exited after its reply failed the next task

**Found by** an independent model tester who followed other testers' leads.

**How it showed.** `{"value": 7, "error": ""}`, as Go writes it, failed its seat. A program that exited after every ten tasks made about 5 of 100 inputs short.

**Cause.** Each field had its own idea of being unset. And a process that had just answered got the next task before its exit could be seen.

**Fix.** Beside a value, a field that is empty, false or 0 is not set. One that is set but makes no sense fails the task, where `"retry": "soon"` used to
let the value count. When a process that has answered before ends with its request still in the pipe, the task goes to a new process.
A new process has answered nothing, so this cannot repeat.

**A wrong guess.** At first a task that had been read also ran again after a clean exit. That was [bug 235](bug-235-command-runs-twice.md).

**Tests.** `test_an_empty_field_beside_a_value_is_not_set`, `test_a_program_that_ends_after_its_reply_does_not_fail_the_next_task` and
`test_a_task_that_a_program_has_read_is_not_run_again`, in
`tests/worker/test_children.py`.

**Cost.** None known.
