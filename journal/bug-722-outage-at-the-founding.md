# Bug 722: an outage just after the founding did not count

**Found by** the simulator, seed 17 of `--mix hearing --workload aimed`.

**How it showed.** Two of three nodes lost their gateways in the cluster's first half second, and a worker was then given up before the 3 s that follow an
outage.

**Cause.** Gateways that open within 0.5 s of the founding were never taken to be returning.

**Fix.** That holds only while no gateway has been lost.

**Test.** `tests/seats/test_early_outage.py`.

**Cost.** None known.
