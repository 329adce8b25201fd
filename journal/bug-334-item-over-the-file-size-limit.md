# Bug 334: an item over an isolated process's limit on file size vanished from a shared queue

**Found by** an independent model tester of the fix for bug 175, which caused it. No release had it.

**How it showed.** A handler set `RLIMIT_FSIZE` to 1 MiB, and put 2 MiB on the worker's `multiprocessing.Queue`. Ten rounds were complete, no item arrived, and nothing was logged.

**Cause.** A long message goes through a file in memory, and the limit counts for that file too. The error went into a future that nobody read.

**Fix.** A message that the file cannot hold is written straight to the pipe, and a cancel waits for it. Any error in sending an item is logged, and the item's place is given back.

**Tests.** The three that follow `SMALL_FILES` in `tests/worker/test_shared_locks.py`.

**Cost.** The forker cannot finish such a message. If its writer dies halfway, the worker exits with that reason, as it once did for any message. `tests/known` shows it.
