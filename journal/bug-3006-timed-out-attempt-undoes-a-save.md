# Bug 3006: a timed-out attempt undid its successor's save

**Found by** an independent model tester, from public reports of other systems.

**How it showed.** A thread ran past `task_timeout` and went on saving. In 2 of 200 rounds its successor's first save was refused, and the third worker got the old state.

**Cause.** A save had to be later than the one that it replaced, even if it came from a later attempt. The two went through different gateways, so the failed attempt's could be both later and first at the leader.

**Fix.** A state notes whether its worker still had the seat, and a live later attempt beats one that had not. A task that has failed by its timeout is also refused further saves by its own worker.
The first rule covers workers of earlier releases, and the second a gateway that cannot yet say who holds a seat.

**Not chosen.** To let the later attempt always win would let a dead stand-in's held-up save undo that of a worker that was only paused.

**Result.** 0 of 200, in one run.

**Cost.** One flag on each state, in shard format 10.

**Tests.** The last two of `tests/seats/test_stale_saves.py`.
