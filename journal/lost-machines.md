# Faults among a thousand machines

This describes commit 88e5298f, which was [held back](held-back.md).

## The problem

With 1,000 relays about 600 of the storm's rounds took over a second, where its bound allows 150. Each run with a starved node broke a promise.
A metered run on separate machines, in which one node happened to be starved, showed the causes below.

## A cut

| What the meter showed | Cause | Change |
| --- | --- | --- |
| Gateways spent 38 to 55 ms at a time describing rounds, and leaders 35 to 61 ms hearing of them. Two leaders were deposed. | Each lagging link had its own time of loss, and so its own set of seats in every report: about 100 a round. | That time is rounded up to 25 ms, which leaves a few sets, and adds 12 ms to the wait. |
| Lost tasks were dealt again 0.35 s after their start, or 0.7 s. | A wide round heard of a loss only in the report that is due 0.4 s after its tasks, or when it might close. | A round whose tasks are new is told of a lost link at once. |
| As the cut healed, each gateway spent 15 to 25 ms a step closing workers, and then greeted them again. | A relay gave up its link after 1.5 s, though no other node answered. | It keeps the link for 6 s more, while it dials. |
| A thawed relay's workers ran tasks that were 3 s old. | A frame's age counted only toward its tasks' start. | The relay declines a frame that is past all its deadlines. |

The drill's cut delivers what it held up the moment that it heals. A network that dropped those packets would leave the old link waiting for TCP, so a new dial would often win, as before.

**Rejected: leaving unacknowledged seats silent,** which I had proposed. A task that never reached a worker has no worker yet, and promise 4 says that its seat is owed.

## Relays that are killed

A tenth of the seats were unknown for 0.2 s, on a clock that 4,000 handshakes held 0.35 to 0.5 s behind. An eighth of those workers dialled at once, even if their relay was only restarting.
Now each retries its relay for at least 0.3 s. Brief graces end before the first handshake, and a quick restart sends nobody to the nodes.

My first try, with at least 0.65 s, bunched the dials, since retries came at fixed steps of 0.2 s. The last retry is now at each worker's own moment.

## A starved node that the majority needs

The cluster had found the node slow, and taken its shard and most of its workers. Then another node was killed.

| What happened | Change |
| --- | --- |
| Half of the lost node's relays had their standbys on the slow one. Its gateways went from 3,600 workers to 9,800, their steps took 250 to 480 ms, and so did commits. | A slow node keeps no standbys while two others take workers. |
| At 4% a second, a node that is four times slower needs 27 s to shed its excess. | It sheds 4% a second times its slowness. |
| A new leader did not know that its only follower was starved, and stepped down after 0.3 s. On 497 machines the slow node won all three elections, two of them after a term that came to nothing. | A leader goes by the cluster's verdict too, and of two candidates the slow one gives way. |
| Its own network held relays' bytes for half a second, or so I infer: nearly all its links lagged at once. One `partial` round left live workers' seats out of its base. | A slow node that stalls takes a silent link to be delivering for 0.6 s. |

In the Raft simulator, with one follower running for 3 ms in each 150, a failover took 2.6 terms on average, and now takes one. Its first commit still takes about a second, since it needs several of that follower's turns.

On real processes the gain is not shown. In the first 28 s of the storm, one follower was stopped for most of each period, and a leader was killed. Each cell is one run, and none broke a promise.

| The follower runs for | 0.5.0: p99, failover ms; starts skipped | With these changes |
| --- | --- | --- |
| 30 ms in 120, at 0.4 of the size | 1,132, 311; 0 | 1,088, 278; 0 |
| 24 ms in 200, at half | 1,618, 424; 341 | 2,038, 697; 269 |

A node that is stopped as a whole has every core when it runs, so shedding its workers frees nothing. The later build also skips starts by another rule.

## What they gained

The changes were measured only together, and beside other work. On one 32-core host, with those for a cut and a starved node, the p99 was 1,092 ms against 1,108, and the relays took 5.0 cores. **Both aims are missed.**
On slower machines the p99 went from 1,411 to 1,173.

While a tenth of 1,000 relays restart, a node's worst second now has 14,400 packets, against 17,100. `frozen-site.toml` held every bound on 0.5.0: wide rounds that began half a second after the freeze took at most 1,025 ms.

## The spacing, and the relays' CPU

A calm result takes 46 ms from its worker to its verdict at a spacing of 56 ms, and 18 with a tick's. With two nodes left, or with direct workers in the budget, it takes 80 to 130.
A calm node gets only 10,000 of its 15,000 packets, so the spacing could be 36 ms. That would cost relays about a third more CPU, which is over its aim already.

| Tried | Outcome |
| --- | --- |
| Tasks leave a spacing early only while links lack credit | Kept. Frames to workers fell by 9%, in one run at 0.4 of the size. The relays' CPU did not. |
| Spare buffers in the native modules | No gain in two runs each. See "Keep a few spare buffers in each native module". |

The profile is flat: 44% is the interpreter's, 26% the kernel's and 6% TLS. Next I would give each stack of rounds to about 50 machines, not to all of a gateway's.
A relay could then write at every tick while one of its rounds may close, which is a third of the time, and rest otherwise. That should save the 28 ms for the same packets, but a cut would strike rounds less evenly.
