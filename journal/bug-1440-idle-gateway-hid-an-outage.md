# Bug 1440: a gateway with no workers missed its own freeze, and so hid an outage

**Found by** seed 87 of the simulator's `outages` mix, once a change to consensus had moved its timing. **Fixed.**

**How it showed.** The gateways of two nodes of three froze for 0.6 s, and a relay froze meanwhile. Half a second after the thaw, seats that its workers could have taken were sealed `unoffered`.
Promise 4 gives every worker 3 s after most nodes were away, so the checker was right. That round was `short` anyway, but the story shows one that is falsely `complete`.

**Cause.** Each gateway says how long it has taken workers without a break, and a freeze of 0.5 s is a break. One with no connections sleeps 0.2 s longer between steps, and took that slack off every gap.
So it saw no freeze under 0.7 s. Its node seemed open throughout, and the leader found no outage. An idle gateway could hide the freeze of a busy one on its own node in the same way.

**Wrong guess.** That the leader lost the relay's workers from its list of the missing. It had them by name, for exactly the patience.

**Fix.** A gap of 0.5 s between steps is a break, whatever the gateway meant to sleep. The gap bounds the freeze from above, so none is missed. An idle gateway may now report a freeze of 0.25 s as a break, which costs a wait only if most nodes have one together.

**Not done.** Dropping the slack from `Stalls.frozen_at`. Replicas and fronts use that too, to excuse their peers' silence.

**Sweep.** After the fix, 92 fresh seeds from 9,000,000 passed: 6 to 11 in each of four mixes and six workloads. That is too few to show a fault as rare as this one.

**Test.** `tests/seats/test_silent_relays.py`.
