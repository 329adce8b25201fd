# Bug 238: a thread that served another queue passed for the reader of the worker's

**Found by** an independent model tester of the fixes to clients and workers. The fix for bug 294 brought back this case of bug 147.

**How it showed.** A class has a queue and a writer thread. One instance was made at import, and another in a per-process hook. Four isolated tasks put lines in the first, succeeded, and saved none.

**Cause.** Any thread that ran the function of the worker's reader counted as a reader on its way.

**Fix.** It does not count if its arguments, or their attributes, hold other queues and not this one. The tasks fail with the advice again.

**Weighed and dropped.** To ask what the thread waits on misses one that is busy writing. To hold the `put` until a reader comes hangs a program whose thread starts on that `put`.

**Test.** `test_a_thread_that_serves_another_queue_with_the_same_code_is_no_reader` in `tests/worker/test_sharing.py`.

**Cost.** None known.
