# Bug 294: a `queue.Queue` whose thread loaded for over a second failed isolated tasks

**Found by** an independent model tester of clients and workers. The fix for bug 147 brought it, and no release had it.

**How it showed.** 8 of 12 sound inputs were short, with advice that the program already followed.

**Cause.** A `put` was refused unless a thread of that process waited on the queue within a second.

**Fix.** It is also taken if a thread there runs the function that was waiting on the queue in the worker. To accept it beside any thread at all would lose items in silence.
A `multiprocessing.pool.ThreadPool` was wrongly refused too, as a pool of processes. Each process now makes its threads anew.

**Test.** `test_a_queue_takes_items_while_its_thread_is_still_loading` and the test after it, in `tests/worker/test_sharing.py`.

**Cost.** None known.
