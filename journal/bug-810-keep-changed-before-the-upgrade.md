# Bug 810: `backup` misses seals that an old release was asked to expire

**Found by** an independent model tester of the operator's tools.

**How it showed.** On 0.5.0 or earlier, a job's `keep` was shortened and raised again. After the upgrade, `backup` wrote its file but exited with 1: the job "lacks 5 of its 6 seals".

**Cause.** Only since shard format 7 does a job record that it has had another `keep`.

**Fix.** The audit log, which began in 0.4.0, names the settings of each change. At the upgrade to shard format 9, a job whose `keep` it shows changed twice or more notes its last round.
`backup` expects only the seals after that one.

**What is left.** Nothing records a change from before 0.4.0, or one that has left the audit log, as all do at a restore. Such a gap looks just like one that bug 500 left, and that must be reported.
`--allow-missing` accepts it, and still prints the counts.

**Tests.** `tests/upgrade/test_former_keeps.py`, and `tests/known/test_810_keep_changed_before_the_upgrade.py` for what is left.

**Cost.** A field of a job. `backup` no longer notices if such a job has really lost a seal from before the upgrade.
