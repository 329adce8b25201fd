# Bug 182: `grace` added up over a job's open rounds

**Found by** an independent model tester of seats and statuses.

**How it showed.** With `grace=2`, ten rounds that all had their quorums at once sealed after 2, 4, 6 and so on up to 20 s.

**Cause.** A round that waited for an earlier one was not asked whether it had its quorum, so its grace began only at that one's seal.

**Fix.** `sealing.note_quorum` starts the grace first.

**Test.** The last of `tests/rounds/test_sealing.py`.

**Cost.** A quorum is worked out at each look at a round that waits. The grace's start is still not logged, so a new leader starts it again, within the deadline.
