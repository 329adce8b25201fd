# Bug 151: a drain cut `on_outcome` hooks short in silence

**Found by** an independent model tester of clients and workers.

**How it showed.** With a hook that took a second, 10 results were counted and none recorded. The worker exited after 1.6 s of a 20 s grace.

**Cause.** It waited half a second for hooks, whatever was left of the grace, and not at all if `serve()` was cancelled or failed.

**Fix.** It waits for the rest of the grace, however it ends, and logs any call that is unfinished, cancelled or failed. The copying of a command's
logs, which dropped what a non-blocking pipe had no room for, now waits for room.

**Test.** `test_a_drain_waits_for_outcome_hooks_or_says_that_it_could_not` in `tests/worker/test_staying_useful.py`.

**Cost.** A hook that hangs makes a drain take its whole grace.
