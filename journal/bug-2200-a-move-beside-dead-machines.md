# Bug 2200: a relay's move made rounds wait for dead machines

**Found by** `tests/drill/test_dead_machines.py`, which failed 7 runs of 50. **Fixed.**

**How it showed.** Two relays of six die silently, under a job with a deadline of 2 s and a patience of 0.2 s. Some rounds then sealed `partial`, though all 40 live workers had answered.

**Traced** by logging each move, each closed link and the leader's evidence, in 35 runs on crowded cores. Five failed. One was a disk that stalled for 1.4 s. The others had two causes.

| Runs | Cause | Rule now |
| --- | --- | --- |
| 3 | A live relay moved for balance, between 1.1 s before the deaths and just after them. Its link closed, so the leader took everyone who was away from that gateway as stranded, for 3 s. That included the dead relay's workers. | A worker that is silent on an open connection is not stranded by another's leaving. Gateways say which of the away are still connected. Seats had this rule already, and the roll call did not. |
| 1 | A live relay switched node after a stall, and ten tasks were lost with its link. Its workers took other seats of the same rounds, and answered them. The first seats awaited them for 3 s. | A seat that only one worker was sent does not await that worker once it has answered another. Gateways name the workers of such tasks. |

The second rule needs no timer: a worker counts once in a round, so that wait could never have filled the seat. The roll call still keeps the seat if any other worker could take it.

**Wrong guess.** I had blamed a move of the dead relay. No failure showed one. It can happen, though, since a silent relay's workers stay live for a second, and it would delay rounds until 3 s after the death.
So a silent relay is not picked for balance, and one that falls silent once it is told keeps its link unless the gateway is closing.

**Weighed and not built:** ending every stranded seat's wait once nobody is missing. A worker that joined a lost gateway after its last report is on no list, and nor is one that drains.

**What is left.** A lost node's workers get 3 s, dead or not, as promise 4 says. So a node that stalls for long enough to be given up still makes such rounds `partial`.
The second rule does not cover a seat that has been dealt twice, or `seats_per_worker`.

**Since the fix.** The test passed 60 runs of 60, three at a time on six cores, and its scenario 30 of 30 beside the simulator, 14 of them with a move.
Four at a time on three cores, 6 runs of 20 failed, all for skipped starts. Each of the five that were read had an election in mid-run.

The storms ran at full size with TLS, alternating with 0.8.0 on one 32-core virtual machine. The build just before the fix was not run.

| | p99, ms | Longest failover, ms | Violations |
| --- | --- | --- | --- |
| `storm.toml --relay 400`, 0.8.0 | 1,024; 1,040; 981 | 429; 372; 296 | none |
| The same, with the fix | 947; 948; 948 | 232; 214; 190 | 1; 0; 0 |
| `storm-machines.toml --relay 40`, 0.8.0 | 2,546; 1,783; 1,729 | 243; 220; 267 | 160; 57; 27 |
| The same, with the fix | 1,170; 1,146; 1,180 | 240; 200; 215 | none |

The one violation was a seat that went to more workers than it has attempts. It was not traced. [Bug 1420](bug-1420-a-fourth-worker.md) has that symptom, and a cause that was then found and mended.

**Tests.** `tests/seats/test_moves_beside_deaths.py` and `tests/relay/test_lost_workers.py`.
