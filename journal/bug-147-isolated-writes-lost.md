# Bug 147: what isolated handlers wrote to a queue or a compressed log was lost in silence

**Found by** an independent model tester of workers, values and aggregates.

**How it showed.** None of 40 records came through a `multiprocessing.Queue` that the worker had used first. A gzip log that each process opened
for itself, as the worker advises, was empty after a clean drain.

**Cause.** The fork skipped the hooks of `multiprocessing`, so a child believed that its parent's feeder thread was there. Only plain files were
flushed, and every process ended by SIGKILL.

**Fix.** `worker/forked_libraries.py` runs those hooks. It also sees to the other objects that need a thread of the worker's: a pool of threads and a
`QueueListener` work, and a pool of processes or a thread's queue fails with advice. A process's own compressed files are flushed after each task;
bzip2 and xz begin a new stream for that. At a drain its input ends, and it runs its own exit functions and closes its files.

**What is left.** After a kill, a gzip file has all its lines but no trailer, and an archive that was kept open is spoilt. Their readers say so.

**A wrong guess.** Files are closed from the outermost layer inward. On Python 3.14 a gzip file has a layer inside it that I first took for an outer one.

**Tests.** Those of logs, pools and drains in `tests/worker/test_sharing.py`.

**Cost.** Such logs compress less well. A drain takes up to a second longer if an idle command ignores the end of its input.
