# Every shard and every gateway

Adding ordinary nodes made [large clusters worse](scaling-out.md#what-broke), because each leader has a session with each gateway.
The aim was messages and CPU for each result that stay flat from 3 nodes to 48. They now grow far less, but they are not flat.

## The count

`tools/count_messages.py` runs the real leaders, gateways and workers on a made-up clock. Each node has four gateways, one leader,
83 rounds a second as in the storm, and 8,000 results a second, which is a twentieth of the storm's. So divide the figures for each result by about 20
to compare them with the storm. Rounds are dealt as behind relays. Each row is one run of 2 s, before 58a9200 and then with it.

| Nodes | Reports a second a node | Updates | Messages a result | Bytes a result | Leaders' µs a result | Gateways' µs |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 760, 760 | 232, 232 | 0.13, 0.13 | 82, 82 | 18, 25 | 26, 45 |
| 12 | 3,495, 664 | 542, 545 | 0.53, 0.16 | 176, 91 | 25, 19 | 34, 21 |
| 24 | 7,087, 1,166 | 952, 954 | 1.05, 0.27 | 300, 123 | 45, 50 | 59, 43 |
| 48 | 14,782, 1,998 | 1,761, 1,667 | 2.16, 0.47 | 562, 180 | 116, 87 | 182, 61 |
| 12, direct workers | 3,419, 609 | 672, 543 | 0.53, 0.15 | 187, 102 | 45, 36 | 70, 51 |
| 12, 1% dying each second | 3,495, 737 | 542, 552 | 0.53, 0.17 | 177, 94 | 42, 43 | 57, 49 |

The counts repeat exactly. **The CPU figures are rough**: the machine was shared and busy, and the first row's two runs do the same work but differ by 1.7 times.
The tool also leaves out sockets and TLS, which is where fewer messages save most. Every round was complete. The mean round took 4 to 8 ms longer, of 655,
which is no longer than on three nodes. The cause of that was not traced.

The wrong guess was that a gateway with no stake reported ten times a second, as often as it was told of rounds. It reported about 75 times.
Its supply changes in every step, through other shards' work, and each change was news.

## The options

| Option | Outcome |
| --- | --- |
| No session without a stake | Not built. A worker may take its seats to any gateway, so the horizon needs every gateway's word that it holds none. Without it a leader cannot tell a death from a move to a gateway that lags. |
| Slow reports alone | Rejected on paper. Each death near a quorum would delay its round by up to 0.2 s. A round could also seal short for lack of workers that had just joined. |
| Slow reports, and a recall when a round waits | Chosen. A bystander keeps the beat of an idle shard's gateways, so the limits on lag and silence already allow for it. |

Labels stay exact for two reasons. A bystander holds back the horizon as any gateway does. And until all have answered a recall, a seat with no
worker is `unknown` and never `unoffered`. Clusters of up to 12 gateways have no bystanders, so failover on three nodes is unchanged.
Simulator seeds 0 to 499 passed with bystanders forced on, and every third seed now has them.

One drill ran on real processes: 18 gateways on three nodes with TLS, 2,400 relayed workers, a fifth of them dying, and a node killed. It kept every promise.
It skipped 5 of 192 starts, on a machine with five times as many runnable processes as cores, and was not repeated without bystanders. Nothing has run on separate machines.

A gateway also leaves its bystanding sessions out of its steps, between their reports.

## What still grows with the cluster

| Cost | At 48 nodes | What would mend it |
| --- | --- | --- |
| A bystander's beat, and news of every round's opening and seal | About 14 messages a second for each pair | One report a node, or a beat of a second with limits on lag to match |
| The leader's loops over all sessions, for each entry and each deal | Not profiled, but likely most of its growth | Totals of supply and load that change with reports |
| A shard with a backlog of submitted inputs, or in a wave of deaths | It recalls everyone, and costs what it did before | Recalling only as many gateways as have the slots |
| Leaders' beats to every front | 25 a second for each pair, which the tool does not count | The idle beat for a front with no calls |
| Links from each gateway to every replica | 576 a node | Dialling on demand |

**Links do not open on demand.** A leader learns which gateways exist from their links to it and to its followers, and that list is what the horizon covers.
A gateway with no link would have to be known some other way, such as from the catalog, which is on no round's path today. Followers' links also
bridge a cut, and let a new leader start its sessions with no handshake.

## One port

Each group had a port of its own, which allowed 89 shards. Now a porter accepts on one port, reads eight bytes that name the group, and passes the socket on.
The limit is the ticket's 10 bits, or 1,023 shards. One node with 100 shards sealed a round on the last. No other way was built.

| Other way | Why not |
| --- | --- |
| The front carries the bytes | Every entry and report would cross one more Python process. |
| The supervisor accepts | It must have no sockets or event loop, to stay safe to fork. |
| TLS names the group | The porter would have to parse a handshake, and a cluster without TLS would need a second way. |

The port is still `PORT+10`, so existing firewall rules hold. Sockets are passed over abstract Unix sockets, which need no disk, and each end checks that the other is the same user.

## Polls and cells

Messages still grew 2.3 times from 3 nodes to 24, and nine times by 14 while inputs waited for slots. The aim was a quarter. A beat of a second had been
[rejected](packet-budget.md#shards-and-gateways), since every wide round has a dead worker and would recall everyone. But such a round need not wait for the horizon:
three unknown seats of 2,000 raise its quorum by three results, which come within a tick.

| Cost | Now |
| --- | --- |
| A bystander's beat | The leader polls 40 bystanders a second in all, and each at least every 0.8 s. So this is flat up to 32 gateways, and then 2.5 messages a second for each pair. |
| A seat in doubt recalled everyone for 0.3 s | It asks for one poll, and a wide round with few such seats asks for none. |
| Inputs that wait for slots recalled everyone | Shards with backlogs for the same workers divide the gateways into cells, by weight. |
| The leader's loops over sessions | Those that owe no report are summed once a poll. |
| Beats on the links themselves | None to a bystander between polls. A front with no calls, on a node of bystanders, gets 5 a second and not 25. |

`tools/count_messages.py 3 24`, with one gateway a node. The counts repeat exactly.

| Load | Messages a second a node at 59d82e2: 3 nodes, 24 | Now | CPU a result now, µs |
| --- | --- | --- | --- |
| Periodic jobs, with 0.33% of the workers dying each second | 197, 502 | 183, 166 | 21.9, 25.5 |
| Inputs that wait for their rate | 187, 421 | 183, 166 | 29.6, 31.8 |
| Inputs that wait for slots | 266, and no round complete at 6 nodes | 271, 178 | 59.0, 44.2 |

The CPU is one run each on a busy host. Run one after the other, 24 nodes cost from 25% less than 3 to 62% more, and two runs of 3 nodes differed by up to twofold.
So the tool now steps eight clusters of 3 beside the one of 24. It also warms up for 5 s and not 3, and its queued inputs differ.
The last row's collapse had [another cause too](shared-slots.md), which was mended at the same time. Cells alone made every round complete at 14 nodes.

**Cells of nodes were not built.** They would tie jobs and workers to three or five nodes, so that a rare tag or an idle cell would need a way across. These cells are only
a shard's choice of where to deal, and any shard may still use any worker.

### What failed first

- **Slower polls made it worse: 842 messages at 24 nodes.** A shard passes rounds on while its own node is busier than the rest. As the load rose, each compared its own
  fresh figure with the others' old ones, and all passed to the same least busy node. Its own node must now have been busier at the last poll too, and each shard goes round from its own.
- **Cells of one gateway still kept three busy.** A few late results waited at gateways that had left the cell, and were sent again every 2 s, which gave them a stake.
  Such a gateway now stays a bystander, and is told at once only of those jobs' rounds.

### What still grows

- Each gateway and front beats once a second to each follower, and a front with readers hears each of their shards 25 times a second. The tool counts neither.
- Backlogs for different handlers or tags that share workers are not divided, and nor are panels. Each then watches every gateway, as before.
- In a wave of deaths, or while a node is missing, polls come every 36 or 200 ms.
