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

**Locks.** Each process records, in memory that the forker shares, the locks that it holds. The forker gives back those of the dead.
To ask the process to stop itself would not do, since code that holds the GIL is what isolation is for.

**Messages.** At first the forker killed only between messages, and a crash in the middle of one ended the worker. Now a message too long for a pipe to take at once is sent with `sendfile`
from a file in memory that the forker has too. That file's position says exactly how much has gone, and the forker sends the rest before it gives back the locks.
A count kept by the process would not do, since it may die between a write and its count.

**Sudden deaths.** Writers that a timer killed at random moments showed that the record of locks lagged the locks. A lock stayed held, or was given back twice, or a queue lost a place.
A lock and its record now change in one native call, and a queue's places are recorded like locks. A process with several threads polls for a lock, at most 5 ms apart.
A kill from outside can still fall between the two. With every process killed in its first 50 ms of writing, while its pages are still being copied, 3 runs of 9 ended with a lock held, in 240 kills each.
After six writes to warm each process, none of 9 did. To close that gap needs a lock that the kernel gives back, and the worker's own threads use the plain one. No kill can be aimed at it, so `tests/known/test_175_shared_queues.py` has the native lock kill its taker.

**A start that hangs** must not be kept for ever. A cancel kills a process that has read nothing for 30 s, and that time doubles at each such kill.

**What is left.** A command that reads its first line and only then loads is killed with its task. No fix is possible: it has read a task and not answered, exactly
like one at work, which a cancel must kill. To spare every first task would leave each hung one running, since a killed program's successor is on its first task too.

A cancel still waits for the items that a process has put on a `Queue` and not yet sent. They may be earlier tasks', so to kill at once would lose them.
The forker would have to hold every such item, and take the queue's lock in turn with the living. That was not built. `tests/known` shows both.

**Tests.** Those of locks and torn messages in `tests/worker/test_shared_locks.py`, and one for each other row in `tests/worker/test_{children,staying_useful}.py`.

**Cost.** A cancel can wait up to 30 s for a queue's reader. A message over 4 KB is copied once more. For one over a process's limit on file size, see bug 334. Eight processes that all fill a queue of ten places took 45% longer than before the messages were mended, in one run on a busy host.
