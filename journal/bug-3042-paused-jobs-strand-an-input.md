# Bug 3042: paused jobs took the room that an accepted input needed

**Found by** an independent model tester of the core.

**How it showed.** Beside two paused backlogs and 140 paused jobs with 1 MB each, a running job's accepted input did not start in 60 s, and `blocked` was empty.

**Cause.** Every idle job got one input back from disk, even a paused one, until all 256 MiB were taken.

**Fix.** Only a job that is free to start gets that. Past the bound there is a reserve of a quarter, for an input whose job also has its workers. So the reserve comes back, however the rest is held.
Following jobs go by the same rule. A queue that is all on disk now says if it lacks workers.

**Not chosen.** Leaving out paused jobs alone: a job can be paused after it got its input, and thousands of small inputs fill the bound as well. Asking for a free slot too would starve a job whose workers another keeps busy.

**Wrong at first.** `may_open` is 0 for a job with nothing in memory, so the first version gave the reserve to nobody.

**Cost.** Inputs may take 320 MiB. The tester's script held in its one run.

**Test.** `test_paused_jobs_leave_room_for_an_accepted_input_that_can_start` in `tests/seats/test_memory.py`.
