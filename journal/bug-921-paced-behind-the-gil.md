# Bug 921: pacing made a busy worker's large results late

**Found by** an independent model tester of the fixes. Bug 531's fix caused it, and no release had it.

**How it showed.** A worker's other task made native calls of 0.5 s that held the GIL. Results of 900 kB took 2.6 s or more on loopback, and 5 of 10 missed a deadline of 4 s.

**Cause.** The window grew fourfold in each round trip, and each of those waited for the GIL more than once.

**Fix.** A process that has just missed a beat writes all that it has, unless its link has queued bytes in the last 30 s. It takes no measure of the link from a report that spans its own stall.
On a link that has shown no queue, a long round trip widens the window by more. None of 15 such rounds was then short. They took 0.5 to 2.6 s, against 0.5 to 1.5 s and one short round before there was pacing.

The new tests also found the window overshooting to 2 s of bytes on a slow and distant link, as the first bytes of each burst met no queue. It now goes by the longest queue of late.

**Weighed.** To remember for long that a link was fast. Workers that share it would each take all of it for their own, and bug 531 would be back.

**Tests.** `tests/liveness/test_uploads.py`.

**Cost.** A worker that has just stalled, on a slow link that it has not yet measured, is not paced. If it then freezes, it stays counted until its value has arrived.
