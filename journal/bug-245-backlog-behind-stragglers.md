# Bug 245: a backlog opened at once behind stragglers, and sealed short

**Found by** an independent model tester of the core. `a7829e1` has it too.

**How it showed.** Six workers of one slot ran a plain handler, for a job with `fanout=3`, `quorum=0.6` and `deadline=10`. Five rounds closed at their quorum, and each left a task of 9 s running.
All 20 inputs behind them opened within 2.8 s, and 19 sealed `short` (one run). One hung worker did the same to a backlog of `fanout=1`.

**Cause.** No input should wait for a task whose round has sealed, so its slot counts as room. Admission set only untried seats against
that room. Once a seat had been tried and found to wait, the next input was given the same slot again.

**Fix.** Gateways say how many such workers they have, and `admission._lacking` sets waiting seats against them.

**A trap.** That alone makes a backlog wait for a hung worker which every round needs, against promise 3. So gateways also count those
whose tasks are past their deadlines, and a round that cannot do without them still has their slots.

**Tests.** `tests/seats/test_held_slots.py`.

**Cost.** Inputs wait longer behind stragglers. The one input that starts on the prospect of such a slot can still seal short, on each shard. `Supply` has two more counts.

**Later.** This fix caused bug 322.
