# Bug 234: each worker took two descriptors, so 700 in one process no longer fitted a limit of 1,024

**Found by** an independent model tester of the changes to workers. The first fix for bug 134 brought it, and no release had it.

**How it showed.** 504 of 700 workers were live, and their handlers failed with "Too many open files".

**Cause.** A worker kept its connection's socket beside the stream to the process that carried it.

**Fix.** [That process is gone](bug-232-stuck-worker-stays-live.md).

**Test.** `test_a_worker_takes_one_descriptor` in `tests/worker/test_heartbeats.py`.

**Cost.** None.
