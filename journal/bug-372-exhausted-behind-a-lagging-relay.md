# Bug 372: a round sealed `short` early while a lagging relay had its task

**Found by** the simulator, in one of 6,000 fresh seeds: 3004896.

**How it showed.** With `attempts=1` and a deadline of 1 s, a round closed as `exhausted` after 0.06 s. Its task had just reached a worker, which would have answered in time.

**Cause.** The relay was late to acknowledge the task, and the grace was 0.1 s. An unacknowledged seat with no attempt left was then forfeited, as if its relay had been lost.

**Fix.** A gateway says which absent seats are behind a relay that is still connected. Those are not forfeited.

**Test.** The seed is pinned in `tests/sim/system/test_seeds.py`.

**Cost.** Behind a machine that has died, such a round waits until the link is closed, 1.5 s at most, or until its deadline.
