# Bug 242: the fix for bug 182 handed a long deadline on from round to round

**Found by** an independent model tester of the fixes to seats and keys.

**How it showed.** After `update(deadline=1)` from 30, a round sealed after 26 s, long after every round with the old deadline had sealed.

**Cause.** A round was stretched to its predecessor's end even if that was itself stretched, and stayed so when the predecessor sealed early.

**Fix.** When a round seals, the next one's stretch ends. Its deadline is then its job's, or now if that has passed.

**Test.** The last of `tests/rounds/test_shared_limits.py`.

**Cost.** Such a round's tasks were told of more time than they get, though never less than the job's deadline. A rule of format 4.

[Bug 229](bug-229-tasks-told-the-old-deadline.md) replaced this fix.
