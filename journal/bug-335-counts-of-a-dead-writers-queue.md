# Bug 335: a crash can leave a shared queue's counts wrong (open)

**Found by** an independent model tester of the fix for bug 175.

**How it showed.** A watchdog thread ended handlers with `os._exit` while they put items. About one crash in 700 cost a bounded `Queue` a place for good.
A `JoinableQueue` still counted a dead process's unsent items as unfinished, so `join` would never return. Both are older than that fix.

**Cause.** A process takes an item's place off its record, and then writes the item. It can die between the two. The count of unfinished tasks is on no record.

**What was weighed, and not built.**

- To write first would give some places back twice. The reader's `get` would then raise, and lose an item.
- To hold the GIL from the record to the write would shut out the process's own threads, but not a kill. If that write ever blocked, it would stop them all.
- To lower the unfinished count, the forker would have to take the queue's condition and wake its sleepers. Both are waits on the living, and the forker must never wait.

**Tests.** Two expected failures in `tests/known/test_175_shared_queues.py`.
