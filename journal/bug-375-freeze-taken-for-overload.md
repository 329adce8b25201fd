# Bug 375: a freeze just after another was taken for an overload

**Found by** the simulator, in one of 3,000 fresh seeds with `--mix outages`: 4102967.

**How it showed.** Starts were skipped for 2 s after an outage, while a majority was well and idle.

**Cause.** Shedding ends at once if the gateways' silence alone turned it on. That was judged at the first step of pressure, by whether they had been silent for 0.3 s.
Here they had thawed for a moment, still behind, and frozen again. So pressure began 0.1 s into the silence, and the rate had to climb back.

**Fix.** It is a freeze if the pressure began after they last spoke.

**Test.** The last of `tests/rounds/test_overload.py`. The seed is pinned.

**Cost.** None was measured. If such a cluster is overloaded after all, shedding starts again within 0.05 s of more lag.
