# Bug 550: a worker lacks a slot, a command never grades, or a busy worker leaves the count

**Found in** the known issues. Each was looked at again, and **none is fixed.** No new code was tried.

**A lasting task that a handler once waited on** keeps its slot. It is in one call on a thread that a handler has stopped waiting for, which is just what the manual says must keep a slot: see [bug 231](bug-231-background-task-keeps-a-slot.md).

**A command that loads after reading** is killed with each task. To spare one that has never answered would let it load. But it would also let a hung one run and spend after its cancel, which the manual promises it cannot: see [bug 175](bug-175-live-but-grading-nothing.md).

**A held GIL, or very many computing threads,** stops heartbeats. [Bug 134](bug-134-worker-stops-its-heartbeats.md) has the two fixes that were built and taken out.
More threads for heartbeats would each need the TLS connection, which only its loop may use. To start no further handler while the GIL is crowded would put quick tasks behind long ones, and do nothing for threads that are running already.

**An exit in a native protocol's** `connection_made` or `connection_lost` is still unguarded on uvloop, since neither its methods nor its class can be replaced. No case is known, and it has no test.

**Tests.** `tests/known/test_231_lasting_task.py` and `test_175_loading_after_reading.py`.
