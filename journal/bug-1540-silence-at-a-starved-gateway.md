# Bug 1540: a silent worker on a starved gateway made the live count unknown

**Found by** a seed of the simulator.

**How it showed.** A gateway had lagged, and was reporting on time again. The count was unknown for 0.6 s.

**Cause.** While packets are being lost, a gateway lists a silent worker for 1.65 s from reading its last frame. After a stall that frame may be much older, so the worker was listed past the 1.9 s for which it can count.
The catalog takes such a worker of a starved gateway to be in doubt.

**Fix.** A gateway lists a worker that it has judged silent only while that would still count at the next census.

**Weighed.** The catalog could trust any punctual census. But a gateway that has just stalled lists live workers with old frames too, and those are rightly in doubt.

**Test.** `tests/liveness/test_gateways.py`.
