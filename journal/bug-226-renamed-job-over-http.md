# Bug 226: after a recovery renamed a job, one node went on serving it under its old name

**Found by** an independent model tester of the fixes to recovery.

**How it showed.** A key gave one job's grade through node a's HTTP port, and another job's through b and in Python.

**Cause.** A front remembers a name's job until the shard says that there is no such id. The fix for bug 212 renames a job and keeps its id.

**Fix.** Once any group has been recovered by force, a front remembers a name for under a second.

**Test.** `tests/web/test_site.py`.

**Cost.** In such a cluster, each front looks up each job in use once a second. For that second after a renaming, it can still give the old job.
