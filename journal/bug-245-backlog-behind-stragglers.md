# Bug 245: a backlog opens at once behind stragglers, and seals short (open)

**Found by** an independent model tester of the core. `a7829e1` has it too.

**How it shows.** Six workers of one slot run a plain handler, for a job with `fanout=3`, `quorum=0.6` and `deadline=10`. Five rounds close at their quorum, and each leaves a task of 9 s running.
All 20 inputs behind them opened within 2.8 s, and 19 sealed `short` (one run). They should have waited for slots.

**Cause,** by reading. At a seal, the gateway sets such a worker's `busy_until` to now, so `supply.py` counts its slot as room. `admission._lacking` counts untried seats against
that room, but not blocked ones. So each further input is given the same slots again.

**Not fixed,** for lack of time: no fix was tried. Counting blocked seats against such room should open one round for each slot, and not the backlog.

**Test.** `tests/known/test_245_behind_stragglers.py`, which is expected to fail.
