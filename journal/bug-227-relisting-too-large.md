# Bug 227: after a recovery of the catalog, no job could be created if one shard's definitions passed 80 MiB

**Found by** an independent model tester of the fixes to recovery.

**How it showed.** With 330 of the largest votes on a shard, every create was told that the recovery had yet to list that shard's jobs.

**Cause.** The fix for bug 104 sent a shard's jobs as one command, which did not fit in a frame.

**Fix.** They go 16 at a time, and the shard counts as listed with the last.

**Test.** `tests/front/test_relisting.py`.

**Cost.** A commit for each 16 jobs, once after a recovery.
