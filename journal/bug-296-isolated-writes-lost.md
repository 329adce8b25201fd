# Bug 296: some of an isolated handler's writes to the worker's files were lost in silence

**Found by** an independent model tester of clients and workers. Earlier releases have it, and the fix for bug 147 missed it.

**How it showed.** Of 20 lines, none was saved through a `csv.writer` over `gzip`, through `zstandard`, or by an `atexit` function, and 4 to 8 by a pool's thread.

**Cause.** The refusal replaced a method that `csv.writer` already held, and did not know `zstandard`. Nothing flushed shared files after a process's last task.

**Fix.** The refusal lies beneath the text layer, and knows `zstandard`. Files are flushed before and after the exit functions.
A binary `zstandard` writer is still not refused: the collector does not list it, and its methods cannot be replaced. `tests/known/test_296_binary_zstandard.py` shows that.

**Test.** The last two in `tests/worker/test_sharing.py`.

**Cost.** None known.
