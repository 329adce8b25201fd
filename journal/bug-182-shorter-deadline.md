# Bug 182: after `update` to a shorter deadline, seals came up to 18 s past it

**Found by** an independent model tester of seats.

**Cause.** Rounds seal in order, and a round could open with a deadline that ended before an earlier round's.

**Fix.** Such a round's deadline is stretched to end with the earlier one's, and its tasks and its seal say so.

**Weighed and dropped.** Cutting the earlier round short would take away time that its workers were given, and could turn a complete round into a short one.

**Tests.** The shorter deadline in `tests/rounds/test_shared_limits.py`.

**Cost.** A shorter deadline takes full effect only once the rounds that had the longer one have sealed. A rule of format 4.

[Bug 229](bug-229-tasks-told-the-old-deadline.md) replaced this fix.
