# Bug 295: a command whose reply came with a blank or repeated line was killed after every task

**Found by** an independent model tester of clients and workers. Earlier releases have it.

**How it showed.** 8 tasks took 8 processes, and the program's own log had none of its 8 lines.

**Cause.** Any output that was read together with a reply ended the process, though the same line was dropped if it came later.

**Fix.** The rest is heard first, and the process is kept if all of it is dropped.

**Test.** `test_a_program_is_kept_though_its_reply_comes_with_a_line_that_is_dropped` in `tests/worker/test_children.py`.

**Cost.** None.
