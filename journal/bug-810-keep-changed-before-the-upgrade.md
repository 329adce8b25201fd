# Bug 810: `backup` misses seals that an old release was asked to expire

**Found by** an independent model tester of the operator's tools.

**How it showed.** On 0.5.0 or earlier, a job's `keep` was shortened and raised again. After the upgrade, `backup` wrote its file but exited with 1: the job "lacks 5 of its 6 seals".

**Cause.** Only since shard format 7 does a job record that it has had another `keep`.

**Fix.** None. Such a gap looks just like one that bug 500 left, and that must be reported. `--allow-missing` accepts it, and still prints the counts.

**Test.** `tests/known/test_810_keep_changed_before_the_upgrade.py`.

**Cost.** None.
