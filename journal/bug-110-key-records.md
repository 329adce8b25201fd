# Bug 110: a key lost its record while a round still needed it

**Found by** independent model testers of earlier leads and of the operator's tools.

**How it showed.** After a pause and a close, `seal(key=)` gave an older input's grade and every backup failed. A key that was replaced during a backup, or once under a shorter `keep`, was paid for twice.

**Cause.** Four places each kept a key's label by hand, and three popped it while another round had it. A key's record lived only as long as its latest seal, though it lists the earlier ones.

**Fix.** `labels_for` derives labels from the rounds that remain, for a cancel, a close, a backup and a restore. The first entry of format 4 mends older states.
A record that lists earlier rounds is kept until the job's longest-kept seal expires. A restore steps a record that is newer than its job back to the rounds that the job has; it used to drop it.

**Tests.** `tests/rounds/test_kept_records.py`.

**Cost.** Records of keys with several rounds can outlive their seals. In a job from before format 4 they stay until it is deleted, since nothing says how long its old seals last.
