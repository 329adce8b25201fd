# Bug 2380: the patience ran while the leader had no gateway

**Found by** seed 930565 of the simulator, one of 2,000 fresh ones. **Fixed.** It broke promise 4, by which patience is counted only while the cluster can hear.

**How it showed.** Two workers died at 2.30 s. Every gateway was then killed for 0.6 s, while the replicas ran. With a patience of 4.5 s, the round sealed `short` with both seats `silent` at 6.90 s, where the checker awaits one until 7.26 s.

**Cause.** `Sessions.judge` stops the clock of patience from the last greeted time until most nodes take workers again. With no session at all, the greeted time is minus infinity.
The next look took that for a leader's first, and skipped the stop. So the whole outage counted as patience. The grace of 3 s after an outage still held, which hid it for any patience up to that.

**Wrong guess.** That the workers were alive. "The seats of the living" also covers dead workers whose patience has not run out. But a worker that had only paused was treated alike.

**Fix.** The stop begins at the last greeted time at which there was a session. Nothing changes for a leader that always has one.

**Test.** `test_the_patience_stands_still_while_the_leader_has_no_gateway`, in `tests/seats/test_patience.py`. Without the fix, its round is `complete` with 10 s of patience left.
