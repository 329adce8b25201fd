# Bug 175: six more ways for a worker to stay live and grade nothing

**Found by** an independent model tester of clients and workers.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `socket.setdefaulttimeout`, an idle worker lost its forker. | The forker's socket took that timeout. | It has none. |
| A cancel during a write to a shared queue hung all later tasks. | SIGKILL left a lock held and half a message. | See below. |
| Once `os.environ` was rebound, no text could be sent. | Redaction read a private part of it. | It keeps the original, and reads the copy too. |
| A program that loaded for longer than a deadline never graded. | Each cancel killed it while it loaded. | A request that is still unread is taken back out of the pipe, and the process is kept. |
| From a terminal, a handler that ran `ffmpeg` was stopped. | Its group was in the terminal's background. | Each child has a session of its own. |
| `Retry` in a task group failed the seat. | The group was not looked into. | It is, for `Abstain` too. |

**Locks.** Each process records, in memory that the forker shares, the locks that it holds and whether it is writing a message. The forker kills between
messages, and gives back the locks of the dead. A crash in the middle of a message cannot be mended, so the worker then exits with that reason.
To ask the process to stop itself would not do, since code that holds the GIL is what isolation is for.

**A start that hangs** must not be kept for ever. A cancel kills a process that has read nothing for 30 s, and that time doubles at each such kill.

**What is left.** A command that reads its first line and only then loads is killed with its task. No fix is possible: it has read a task and not answered, exactly
like one at work, which a cancel must kill. To spare every first task would leave each hung one running, since a killed program's successor is on its first task too.

A crash in the middle of a write to a queue still ends the worker, and a cancel still waits for such a write. To mend those, every message would have to go through a process that is
never killed, with a buffer and a record of its own. That was designed and not built. `tests/known` shows all three.

**Tests.** Those of locks and torn messages in `tests/worker/test_sharing.py`, and one for each other row in `tests/worker/test_staying_useful.py`.

**Cost.** A cancel can wait up to 30 s for a queue's reader. Shared locks are slower in isolated handlers; not measured.
