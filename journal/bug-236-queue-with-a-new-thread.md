# Bug 236: a `queue.Queue` whose thread was started again after each fork failed every isolated task

**Found by** an independent model tester of the changes to workers. The fix for bug 147 brought it, and no release had it.

**How it showed.** A program started its uploader with `os.register_at_fork`. Each `put` was refused with advice, and 4 of 4 rounds were short.

**Cause.** A queue that had a waiter at the fork was refused for good, though the new process had a reader of its own.

**Fix.** A `put` is refused only if no thread of that process has come to wait on the queue, for which it allows a second. The first that does clears away the waiters that the fork left behind.

**Test.** `test_a_queue_works_if_its_thread_is_started_again_after_each_fork` in `tests/worker/test_sharing.py`.

**Cost.** The refusal takes a second.
