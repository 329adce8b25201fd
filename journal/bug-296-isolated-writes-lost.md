# Bug 296: some of an isolated handler's writes to the worker's files were lost in silence

**Found by** an independent model tester of clients and workers. Earlier releases have it, and the fix for bug 147 missed it.

**How it showed.** Of 20 lines, none was saved through a `csv.writer` over `gzip`, through `zstandard`, or by an `atexit` function, and 4 to 8 by a pool's thread.

**Cause.** The refusal replaced a method that `csv.writer` already held, and did not know `zstandard`. Nothing flushed shared files after a process's last task.

**Fix.** The refusal lies beneath the text layer, and knows `zstandard`. Files are flushed before and after the exit functions.

**Native writers.** A binary `zstandard` writer was missed at first, since the collector does not list it. So were those of `pyarrow`, and the C library's buffers.

| The worker had | Now |
| --- | --- |
| a writer of a kind that `worker/unshared_writers.py` lists | It is found through what holds it, and its class refuses it in a fork. If a compressed file's `write` is held already, the fork's copy fails that too. |
| a file of the C library's | A fork drops the worker's buffer, and flushes its own after each task. |
| any other file that native code opened in a hook, unless to append | The worker does not start until the hook says `per_process`. |

**Two wrong turns,** which a new tester found. The fork first closed a file whose `write` was held, which left its trailer in the buffer beneath, and so spoiled the worker's file.
And the search went through a shared dict once for each of its holders, which took 20 s.

**What is left.** A buffer that only native code holds, opened at import or to append, as `tests/known/test_296_unknown_writer.py` shows. Its descriptor looks like that of
a writer with no buffer, or of one that only the worker uses, and both are ordinary. To cut it would break the first, and would not fail a write that stays in memory.
To refuse it at the start would break both, and at import there is no hook to say otherwise.

**Tests.** Those of a CSV writer and of late writes in `tests/worker/test_sharing.py`, and `tests/worker/test_native_writers.py`.

**Cost.** With `zstandard` or `pyarrow` imported and a file open for writing, the forker searches the heap a few times more: about 3 s for a million containers, on a busy host.
A hook that leaves a native output file open must say `per_process`.
