# Where three nodes break

## The questions

On one 32-core host the fleet, its relays and the nodes share the cores, so past the storm's load the fleet gives out first. It also has no network.

1. On three nodes of 8 cores, what is the most that keeps every promise through the storm's faults: in results a second, relays, open rounds, and one job's load? What runs out?
2. How few cores do the nodes need?
3. At twice each limit, is new work shed and nothing lost, and is service back within 5 s of the load's falling?
4. Does the fix of bug 3301 end the late seals, and does it shed where there was no need?

The first three took five groups side by side, on 38 machines of 8 cores, for 32 minutes. The last took four groups, for 12 minutes.

## The answers

All on 0.9.0 (b94ee5f1), with TLS and `init`'s three shards unless a row says otherwise.

| Along | The most that kept every promise | What ran out | Past that |
| --- | --- | --- | --- |
| Results a second | 1.0 million, from 80,000 workers | Each leader's one core, while 2 to 4 of each node's cores idled | At 1.45 million, about 2,000 late seals. Jobs for more are refused. |
| The same, with 6 shards | 1.0 million, with p99 1,252 ms and not 2,370 | At 2 million, the nodes: the two that were never struck used 6.8 of 8 cores | 152 late seals at 1.45 million, and 3,706 at 2 million |
| Relays | 8,000 | The gateways, at 0.9 of a core each or more in a fault, and the tunnels | At 13,334, 483 late seals and 54% skipped |
| Open rounds | 25,000, at 1,000 rounds a second. With 6 shards, 35,000. | The leader's core | At 1.4 times, 720 late seals. At twice, up to 18,621, by up to 15 s. |
| One job | 300,000 results a second, beside 600 idle jobs | Its leader's core | At twice, 10 late seals and 14% skipped |
| Idle jobs | 6,000 with a reader each, once [bug 3300](bug-3300-a-full-audit-log.md) was fixed | See also [bug 3305](bug-3305-idle-readers.md) | Not run |
| Cores of each node | 4 for `storm-machines`, and 2 for `storm` | With 2, the node's only gateway, at up to 0.97 | With 1, 218 to 296 late seals, and about 40% skipped |

**No run lost a receipt, counted a result twice or sealed a wrong result. Every run past its limit shed work, and every one also broke promise 3 for rounds that it had accepted.**
That is [bug 3301](bug-3301-a-full-leader-shed-nothing.md) for quick rounds, and [bug 3302](bug-3302-too-many-slow-rounds.md) for slow ones. Quick rounds were back within 2.5 s of the load's falling. Slow ones took 14 s.

## Every run

`tools/storm/pushed.py` made each scenario, and `tools/serve_drill.py` killed and froze the nodes. At 60 s the load falls to a fifth for 10 s, which the percentiles include.
Each row is one run on virtual machines with tunnelled networks. A fixed loop took 1.04 to 1.43 ms on the nodes, and their hosts withheld under 0.9 of a core, usually under 0.2.
Nodes that were held to fewer cores had their tunnels, which take 0.3 to 0.7 of a core, outside those.

*Late* seals break promise 3. *Unknown* ones had a dead worker's seat `unknown` past the patience, which breaks promise 4, though it only makes the round wait. The audit also counts each start that was skipped with no fault near. Past capacity that is the contract, so those are left out here.

| Load | Shards | p50, p99 ms | Skipped | Short | Late | Unknown | Failover, ms | Nodes' cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `storm --relay 400`, as written | 3 | 873, 994 | 0 | 0 | 0 | 0 | 265 | 5.3 |
| `--scale 2` | 3 | 939, 2,370 | 0 | 0.5% | 0 | 0 | 514 | 7.6 |
| `--scale 2` | 6 | 904, 1,252 | 0 | 0 | 0 | 0 | 431 | 9.8 |
| `--scale 2.9` | 3 | 2,646 | 43% | 4.3% | **2,568** | **2,510** | 1,735 | 10.6 |
| The same, metered | 3 | 2,538 | 40% | 4.4% | **1,928** | **4,078** | 1,176 | 9.9 |
| The same, paused at the end | 3 | 1,809 | 26% | 4.8% | **1,879** | **1,271** | 1,439 | 9.6 |
| `--scale 2.9` | 6 | 956 | 2.4% | 0.7% | **152** | **315** | 1,299 | 12.3 |
| `--scale 4` | 3 | Refused | | | | | | |
| `--scale 4` | 6 | 2,080 | 33% | 3.6% | **3,706** | **2,846** | 2,105 | 14.8 |
| `storm-machines --relay 40`, as written | 3 | 901, 1,173 | 0 | 0 | 0 | 0 | 275 | 5.7 |
| `--relay 10`: 4,000 relays | 3 | 988, 1,427 | 0 | 2 rounds | 0 | 0 | 604 | 7.3 |
| `--relay 5`: 8,000 | 3 | 1,030, 1,956 | 0.1% | 0 | 0 | 0 | 703 | 8.6 |
| `--relay 3`: 13,334 | 3 | None | 54% | 0.9% | **483** | **218** | 1,886 | 12.2 |
| `many-slow-rounds` | 3 | 20,290, 38,537 | 0 | 0 | 0 | 0 | 766 | 6.0 |
| `--scale 1.4` | 3 | 23,633 | 21% | 0.04% | **720** | **11** | 1,718 | 8.3 |
| `--scale 1.4` | 6 | 20,138, 38,122 | 0 | 0 | 0 | 0 | 953 | 9.2 |
| `--scale 2` | 3 | 46,066 | 36% | 0.06% | **18,621** | **19** | 2,717 | 9.7 |
| The same, paused at the end | 3 | 46,356 | 44% | 0.3% | **9,522** | **1** | 12,447 | 9.0 |
| `one-busy-job --relay 400`, twice | 3 | 902, 5,739; 880, 5,252 | In the warm-up | 0 | **306; 187** | 0 | 483; 286 | 4.9; 5.0 |
| The same, with 3300 fixed | 3 | 884, 1,433 | 0 | 0 | 0 | 0 | 363 | 4.4 |
| `--haste 3`, with 600 idle jobs | 3 | 865, 1,137 | 0 | 0 | 0 | 0 | 255 | 4.4 |
| `--haste 6`, likewise | 3 | 1,348 | 14% | 1.2% | **10** | **52** | 375 | 5.0 |
| `storm-machines`, 4 cores a node | 3 | 907, 1,201 | 0 | 0 | 0 | 0 | 267 | 5.7 |
| `storm-machines`, 2 cores | 3 | 972 | 1.6% | 0.2% | 0 | 0 | 527 | 4.5 |
| `storm`, 2 cores | 3 | 913, 2,281 | 0.3% | 0 | 0 | 0 | 473 | 4.2 |
| `storm`, 1 core, three times | 3 | 1,949 to 2,383 | 37 to 45% | 1.5 to 6.5% | **218; 261; 296** | **86; 411; 236** | 1,123 to 1,753 | 2.6 to 2.7 |

A p99 is left out where over 1% of the starts were skipped. With 2 cores, `storm-machines` skipped four starts 4.5 to 5.1 s after its last fault, which the audit counts as broken. The last run on 1 core also had two live counts that were 7,000 short. The first two of `one-busy-job` left 11 and 13 results of their last two seconds with no outcome.
With 8,000 relays and more, the relays' own processes lagged by over 60 ms at p99, so those times are rough. Two more metered runs gave only profiles, and one run was lost because its workers were given too little time to join.

**The metered run at 2.9 times left 535,062 results with no outcome when it ended,** some of them sent 65 s before. The other two left none. Its leaders were still looking up old outcomes, with 0.3 of a core. Whether they would all have come is not known.

Three short runs with no fault of a node kept every promise: the storm's jobs all starting together (p50 983 ms, p99 1,203), whole zones lost (868, 1,343), and `giants.toml` (263, 392).

## What runs out

**A leader is one thread, and it fills first.** At the storm's load it takes 0.6 to 0.7 of a core, and a follower 0.17. Twice the load costs it only a third more, since entries grow rather than multiply.
`SHARD_SEATS_PER_S` admits three times the storm's, which is more than it can lead through these faults.

Past that, shedding began 4 to 10 s after the lag did. Meanwhile half the rounds sealed `partial` or `short`, with 600 to 1,000 seats `unknown`. Full leaders were deposed, up to nine terms in a run, and the balancer passed full shards seven times, to nodes that were no better off.

**More shards are the cure that exists.** Six cost 2.2 more cores at twice the storm, and halved its p99. They also carried 1.4 times the slow rounds. At the storm's own load they [only cost cores](where-the-time-goes.md), so the default stays.

**Relays cost gateways about 0.4 of a core for each thousand,** at the same load: 2.2 cores with 1,000, 3.8 with 4,000, and 5.1 with 8,000. A node then gets 34,000 packets a second. At 62,000 its tunnel's one thread is full too, so these machines cannot say which would go first on a real network.

## A wrong guess: that recovery was slow

At first the load fell because jobs were closed. Leaders then stayed full for 6 to 12 s, and one shard on 1 core still skipped starts 13 s later.
But closing a job cancels the inputs that its skipped starts left queued, and the meter showed 1,300 of those being sealed each second, beside bug 3300. With the jobs paused instead, the last skip or `partial` round came within 2.5 s, at 2.9 times and on 1 core.
So the drill's event is now `pause_jobs`. Rows that do not say *paused* closed their jobs, which changes only their last 10 s. With 13,334 relays and in the busy job, even that was over within 2.3 s.

Nor does `recovery_ms_max` show it. Under a lasting overload it gives the longest gap between two faults, which in the storm is 17 s.

**To end an overload, pause jobs. Closing or cancelling them first adds work.**

## With the fixes of 3301 and 3302

These had other machines, on much noisier hosts. In every storm but the starred one, some machine of the fleet lost over 1.4 cores. *Lag* is the fleet's own at p99, which a valid run keeps under 50 ms.
So they show a direction, and no more. The jobs were paused at the end.

| Load | Build | Most cores withheld from a node | Lag, ms | Skipped | Short | Late | Unknown |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `storm --scale 2.9` | 4d6e0e01 | 2.1 | 36 | 35% | 0.7% | **216** | **474** |
| `storm --scale 2` | 4d6e0e01 | 0.6 | 339 | 24% | 1.0% | **573** | **592** |
| The same* | ea711cda | 4.0 | 14 | 16% | 0.9% | 0 | **1** |
| The same | ea711cda | 0.2 | 127 | 8.1% | 0.1% | **1** | **2** |
| The same | ea711cda, without 3301's fix | 0.2 | 116 | 2.8% | 0.04% | 0 | **118** |
| `storm-machines`, as written | 4d6e0e01 | 1.5 | 108 | 254, all in the first 5 s of the warm-up | 0 | 0 | 0 |
| `storm-machines`, 2 cores | 4d6e0e01 | 0.5 | 99 | 3.4% | 0.9% | 0 | **22** |
| `many-slow-rounds --scale 1.4` | ea711cda | 0.4 | 5 | 0.6% | 0 | 0 | 0 |

Far past capacity, the fix of 3301 cut late seals about tenfold, and short ones sixfold, and did not end them. At the edge it seems to shed about three times as much, in place of rounds that wait on unknown seats.
**Twice the storm did not keep every promise again, with or without it.** So that limit holds only on quiet hosts. One more run never started, since the fix had been taken out badly.

## Not run

More than three nodes, five replicas, a network with packets of 1,500 bytes, and any row three times but those that say so.
