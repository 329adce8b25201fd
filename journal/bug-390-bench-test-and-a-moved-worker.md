# Bug 390: the test of benching failed when a hung worker was told to move

**Found by** repeated runs of the slow tests.

**How it showed.** In `test_they_are_benched_within_ten_rounds_and_work_again_once_repaired[0.4-0-hang]`, one of 30 hung workers was not listed as benched after round 15.

**Cause.** The test's. Its 100 workers chose their nodes at random, and about one time in 30 that leaves one node over 20 ahead of another. The cluster then moves a few.
A reconnection ends a benching, as the manual says. With the other 29 benched, every round met its quorum, so the moved worker got no new strike.

**Wrong guess.** That the worker had never been in a round that missed its quorum. In 27 runs, at least the first seven rounds all missed it.

**Fix.** The test deals its workers evenly to the nodes. Its checks are the same.

**Test.** Dealt 50, 30 and 20, the workers showed this failure in 3 runs of 10. Dealt evenly, they showed it in none of 20.

**Cost.** None.
