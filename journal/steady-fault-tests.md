# Fault tests that failed by chance

**The problem.** The tests on real processes must pass on every run, on a machine whose disk now and then takes a second to sync.

## Bug 2100: `recover` did nothing

On two starved cores, 3 young clusters of 8 ignored the first order. The earlier guess was that the survivor still took itself to have a leader. It did not.

A replica is gone once it has ignored 25 trials, and the operator's consent lasted 10 s. But the wait between trials allows for two syncs and two and a half round trips, as last measured.
With syncs of 0.13 s or more, the consent lapsed first. A group with no leader syncs nothing, so one slow spell before the loss was never forgotten. Any cluster with such disks was affected, young or not.
A second order worked only if it came while the first still held.

| Option | Verdict |
| --- | --- |
| Fewer trials, once 5 s have passed | Not built. It weakens the guard against lost messages, where the cost is confirmed data. |
| **The consent lasts for twice the time that its trials need, and at least 10 s.** | Chosen. By itself it takes about 35 s with syncs of 0.5 s. |
| **A replica that asks only the gone, and has had no answer, asks again within 0.1 s.** | Chosen too. The wait is for answers and rivals, and it has neither. |

## A restore that was too quick

A test of restores waited for ever in 3 runs of about 20, each time when its cores had just gone idle. A worker declines a round that has given it a receipt, and knew it by its number and its deadline, within 0.5 s.
With forked nodes a restore can take less than that, so the new round 2 passed for the lost one, and the job's only worker declined it. A wider tolerance showed the same at once. A round is now known by its input too.

I first guessed that the new task overtook the old one's outcome, or that a gateway with no session yet kept the old seat. Forty orders of those events on the gateway's bench all passed.

## Pauses of the whole machine

Every process of a run was stopped for 0.7 or 1 s, every 8 to 25 s.

| Failure | Cause | Change |
| --- | --- | --- |
| Any trial: "unknown with a majority" | The count is rightly unknown after a pause. The checker excuses a stalled machine, but saw only slow syncs and waits for a core. | It notes its own oversleeping too, less the CPU time that its process used, and starts before the first probe. |
| `test_bench`: repaired workers got no work | An unknown count lists nobody as benched, so the test's wait ended early. | It waits for a known count. |
| A command's long line was cut short | The method: under `PYTHONUNBUFFERED`, Python drops the rest of a write that SIGSTOP interrupts. | None. |

Three tests still failed under those pauses, and their bounds stand. `test_nodes` and `test_restarts` require a known count, and a trial with a cut link and a stalled disk skipped more starts than the pause explains.

The upgrade from 0.8.0 takes 18 s on quiet cores, and took 112 of its 120 on overloaded cores. That limit checks nothing, and is now 240 s.
