# Bug 3058: a round that settled early outlived `keep`

**Found by** an independent model tester of the core.

**How it showed.** With `keep=2` and a deadline of an hour, a round that finished before an earlier one was still readable after 40 s, and its key gave the old grade.

**Cause.** Its records were stored as if the earlier round would take its whole deadline, and an expiry can only be lengthened.

**Fix.** The guess is now at most an eighth of the retention, and a second. If the earlier round takes longer, a stretch lengthens it, as after an outage.

**Not chosen.** To store the earliest expiry. Nearly every round of a fast job settles out of order, so nearly every pack would be taken apart and rewritten when it came due.

**Cost.** Such a seal may still last an eighth longer than `keep`. Packs behind a round that took longer than that are rewritten once. The tester's script held in its one run.

**Test.** The last of `tests/rounds/test_raised_keep.py`.
