# Bug 302: on an overloaded host, a rate limit costs more refused calls

**Found by** the project's own `test_a_rate_limit_gives_a_slower_run_with_full_panels_and_says_why`, on a busy host: 426 refusals, where it allows under 300.

**How it showed.** With several copies of the test on one core, a30c4bb passed the bound in 8 of 12 runs, and 55d8215 in 10 of 12. So the fixes between them are not the cause. Panels stayed full.

**Cause.** Timelines of the calls showed two bursts.

- `map` doubles its first batches by the clock. Where a refusal takes tenths of a second to reach the leader, up to 400 tasks start before the job slows.
- After a lull of a second or two, 400 or more tasks started within a second. By reading, steps that start little count as clean, so the rate grows untested and the job may go free.

**Tried.** Stretching each doubling to three times a batch's reply, up to 0.45 s. The bound was still broken in 4 of 10 runs, so it was dropped.

**The second burst had another cause.** Pausing the nodes for 0.05 to 0.4 s at a time showed it at will, in jobs that had not yet slowed. The ramp's room grew while a stalled run could not use it, and was then spent in one batch.
So the throttle's growth was left alone. It showed in no timeline that broke the bound.

**Fix.** The ramp saves no room up, and a doubling takes 0.25 s and at least four batches. Refusals under those pauses:

| Ramp | Runs over 300 | The most |
| --- | --- | --- |
| Before | 4 of 10 | 1,307 |
| Three batches a doubling | 10 of 10 | 1,509 |
| And no room saved up | 2 of 10 | 486 |
| And 0.25 s and four batches | 0 of 8 | 202 |

**What remains.** If only the workers are slow, the driver has no sign of it. In the model, refusals that take 0.3 s to be heard cost about 550 calls, where they cost 1,350. `tests/known/test_302_refusals_heard_late.py` shows it.

**Tests.** `test_a_maps_ramp_saves_no_room_up_for_a_burst` and the next, in `tests/seats/test_throttles.py`.

**Cost.** On a busy host, `map` filled 600 slots in 1.9 s instead of 0.9 s.

**A further cost,** found by an independent model tester of the clients. Keys that have grades do not move the ramp on, so with a fan-out of 32 or more a rerun finds one key a call: 2,000 took 15 s, as before this fix.
With one new key on top they took 3.3 s, against 1.0 s. That is only speed, and was left.
