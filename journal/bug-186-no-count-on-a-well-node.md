# Bug 186: a well node with a majority had no live count

**Found by** the simulator: seed 700966, and 305849 with `--mix outages`.

**How it showed.** Up to 1.4 s after a starved gateway had recovered, the other nodes still said `unknown`.

**Cause.** In seed 700966, a worker that had been sent away reached that gateway and died before it answered its welcome. The gateway said for
1.8 s more that workers might be arriving, so the count could not tell whether the other movers were there.

**Fix.** For the live count, a connection that has said nothing is waited for only as long as a reconnection takes, 0.75 s. Graces still wait the longer time.

**Not traced.** Seed 305849 passed after other fixes had moved its timing, before its cause was found.

**Test.** The last of `tests/liveness/test_gateways.py`.

**Cost.** A mover that takes over 0.75 s to answer a gateway which is running is out of the count until it does.
