# Bug 150: a child's pipes were closed twice, and a handler read another input's file

**Found by** an independent model tester of clients and workers.

**How it showed.** Beside a command that started afresh for each task, a plain handler got another input's file within a few thousand tasks,
in a complete round. Others failed with "Bad file descriptor".

**Cause.** The pipes were given to uvloop as transports. libuv closes the descriptor, and uvloop then closes the file object. Between the two,
another thread could open a file under that number.

**Fix.** `worker/pipes.py` owns the descriptors, and only asks the loop when they are ready. No other code gave a pipe to a loop.

**Test.** `test_the_end_of_a_child_closes_no_other_threads_file` in `tests/worker/test_children.py` sees the second close itself, so it needs no race.

**Cost.** See [bug 134](bug-134-worker-stops-its-heartbeats.md), with which it was measured.
