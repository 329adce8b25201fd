# Bug 252: a seat ran three times in a job that allows two attempts

**Found by** the simulator: seed 140 with `--mix hearing`.

**Cause.** A task that is never acknowledged costs no attempt if its gateway was cut off. That held for 3 s after the cut, so it also covered a task
that was sent 1.9 s after it, to a worker that then died.

**Fix.** The worker must be judged silent within 1.5 s of the cut. The leader remembers those seats, so a later report cannot charge them.

**Tests.** `test_a_cut_that_is_long_over_gives_no_seat_a_free_attempt`, and the seed.

**Cost.** None known.
