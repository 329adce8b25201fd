# Bug 131: the cluster's own network trouble made live workers silent

**Found by** independent model testers: one of power cuts and packet loss, and one that checked a record of clients' calls.

**How it showed.** Rounds were `complete` without one node's workers after a cut of 1 s, a one-way cut or packet loss. In a split of four nodes, 325 of 326
rounds left out the other side. Workers that still dialled removed nodes, and those of 0.1.0, came back after their grace.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| A gateway that heard nobody still called everyone silent after 1 s, and was believed. | It is deaf while it misses updates, hears none of its workers, or hears 30% of them late. Its verdicts then get a lost gateway's grace. |
| A task sent to such a worker counted as having arrived. | It is dealt again. That costs no attempt if the gateway heard nobody for 0.42 s. |
| Graces ran while a full network delivered nothing from relays. | None ends while most of a gateway's relays lag together and some bytes still come. |
| A gateway keeps its workers while it reaches any leader, and other leaders took them for gone. | Seats stay unknown while the silent nodes could have a leader, or another leader hears them (`hearsay.py`). |
| A broken connection is made again to the same node, where a frozen gateway may take it. | It gets the whole grace while one there is lost. |
| The dialer never forgot the profile's nodes. | Those that the cluster no longer lists are tried once in 6 s, and only while all others fail. |
| Workers of 0.1.0 wait 8 s on a frozen node. | While the fleet has any and a node is missing, graces last 10 s. |

**Wrong guesses.** A full grace for every lone silent worker would have broken the documented 1 s. Counting late beats, and not the workers that had them,
took the storm's muted fifth for a lossy network. Making every deaf gateway's lost tasks free sent one seat of the storm to four workers.
A split must be followed by a grace, because its nodes return one by one: the simulator's fifth seed with splits showed that.

**With few workers.** At first the cut of a node's only worker passed for that worker's own, and loss was noticed only once three were heard late.
Now the node sends its only worker a frame, and asks the kernel whether it was acknowledged. A frozen process's machine does that, so its seat still leaves
within 1 s. One late worker is enough to show loss, if it is 30% of the others.

**Under lasting loss.** An independent model tester of the core dropped 30% of a node's packets for 7 s, and rounds were `complete` with 178 of 180. A worker that still
hears its node stays there while TCP resends, but its grace ran from the verdict. Now a long round keeps such seats until 3 s after the loss was last seen, which takes a tenth of the workers being late.
The first try missed seats that fell silent across an election or a change of route, and the script still showed the bug in 3 of 44 faults.

**Still open: one worker's silence.** `tests/known/test_131_lone_silences.py` shows two cases. Each has a twin, whose seat must leave the base within 1.4 s at that test's deadline:
1 s, and a fiftieth of the deadline. Until the worker is heard again, 1.6 s later, a node reads the same bytes at the same times in both, and gets the same acknowledgements.
The bench's records of each pair's reads are equal. So whatever the node does in one, it does in the other.

| Case | Its twin | Why a probe does not help |
| --- | --- | --- |
| A proxy acknowledges the worker's bytes and holds them. | The worker froze. | The proxy acknowledges the probe, as a frozen worker's machine does. Only the worker could answer it, and its answer is held too. |
| Loss touches only one of a node's several workers. | The worker's machine died, or was cut off. | Nothing acknowledges the probe. That rules out a freeze, but not a death. |

**Tried.** The gateway probed every overdue worker, and took a missing acknowledgement as a sign of loss. On the bench the second case was then `complete` with all three workers. But a dead machine's seat
was owed for 3.8 s, up from 1.1 s, which breaks that bound for an ordinary death. The first case did not change. It was not kept.

**Considered.** Only a second path can tell the twins apart, so the worker would have to be on another node 0.75 s after its last frame. Its next beat is 0.25 s later, so it would have to leave after one
lost packet and one lost resend, and behind a proxy after under two beats with no answer. Workers would then leave every distant or briefly busy node. They do now leave after three resends (bug 323),
so lasting loss keeps one away for under 3 s.

**Tests.** `tests/seats/test_hearing.py` and `test_few_witnesses.py`, `tests/faults/test_only_workers.py`, `tests/relay/test_congestion.py`, the last two of `tests/worker/test_ways_back.py`, and the simulator's
`hearing` mix and `split` workload. Its stricter rule for benching also found that one task could be two strikes, which `benching.py` now prevents.

**Cost.** If all of a gateway's workers freeze, and their node has two or more such, their seats wait one grace. So does that of a node's only worker whose machine dies. While the nodes that are down are a
majority of some shard, other shards' rounds with more seats than workers are `partial` at their deadlines. The link protocol gains fields.

**A looser check.** With this fix the simulator also allows unknown seats for a node's only worker that is cut off, and for one silent worker beside 30% of the others late.
It counts an absence within 2 s on either side as late, which is wider than the gateway's own rule. It never allows a false `complete`.
