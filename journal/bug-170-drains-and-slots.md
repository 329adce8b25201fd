# Bug 170: a drain outlasted its grace or lost a task, threads escaped their slots, and Python 3.14 broke hooks

**Found by** two independent model testers: of workers, and of what the product assumes of its platform.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `drain()`, `run()` did not return while a `to_thread` call hung. | `asyncio.Runner.close` waits without limit. | `worker/own_loop.py` waits only for the rest of the grace. |
| SIGTERM to a whole service failed a command's task if the program exited cleanly. | Only death by that signal was retried. | So is any exit in a drain, of a process that was started before it. |
| Threads that `gather` left running were outside the slots. | A call was noted only once its waiter had ended. | Every call is noted until its thread returns. |
| With a fork server, a hook's lock stopped the worker, and a pool failed in each process. | The helpers of `multiprocessing` were unknown. | Their pipes are shared, and each process starts its own fork server. |

**Tests.** The first three rows are in `tests/worker/test_staying_useful.py`, and the last in `tests/worker/test_sharing.py`. Both files also passed on Python 3.14.8.

**Cost.** Not measured alone.
