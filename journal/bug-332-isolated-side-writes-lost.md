# Bug 332: what an isolated handler left to a thread, a log's buffer or a queue was lost in silence

**Found by** an independent model tester of clients and workers. It is of the kind of bugs 147, 238 and 296.

| How it showed, after a clean drain | Cause | Fix |
| --- | --- | --- |
| A thread saved 0 of 12 lines, and a pool 4. | A process did not wait for its threads, as the interpreter does. | It waits until a second before the grace ends, and logs if that was too short. |
| A `MemoryHandler` saved none. | `logging`'s exit function was dropped with the worker's. | Such handlers start empty, and are flushed at the end. |
| Items on an `asyncio.Queue` never reached the worker's task. | Only `queue.Queue` was checked. | A `put` fails with advice, if that task is already waiting. |
| Bug 238 came back with the queue in a slot or a dict. | Only plain attributes were looked at. | Those are too. |

**What is left.** A `queue.SimpleQueue` keeps no list of who waits on it, and a thread that polls a queue does not wait at all. Each looks like a queue that a process keeps
for itself, such as a pool of clients, which must not be refused. `tests/known/test_332_unseen_readers.py` shows both.
So does a queue whose task was made by the last hook and has yet to run, as in the tester's own script. To let such tasks run first would fork in the middle of their work, perhaps with a lock held.

**Tests.** The last four in `tests/worker/test_sharing.py`.

**Cost.** A thread that is no daemon and never ends, or an exit function that hangs, makes a drain take its whole grace.
