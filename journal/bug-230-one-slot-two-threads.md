# Bug 230: with one slot, a plain handler ran on two threads in turn

**Found by** an independent model tester of the changes to workers. The fix for bug 134 brought it, and no release had it.

**How it showed.** A handler that opened an SQLite connection on first use failed every second task, with `slots=1`.

**Cause.** So that the heartbeats' thread need not start threads, each handler's thread started a spare one. The two then took turns at the queue.

**Fix.** A thread is added only when there are more tasks than threads, as in earlier releases. The errands' thread starts it.
To cap the threads at `slots` would have left two in turn for a worker with more slots and one task at a time.

**Test.** `test_tasks_that_come_one_at_a_time_run_on_one_thread` in `tests/worker/test_threads.py`.

**Cost.** A new thread may wait for the conversion of a command's large input in the same process. Not measured.
