# Where the time goes

`storm-machines.toml --relay 40` with TLS, against three nodes of 8 cores, with `init`'s defaults. **1,000 machines were asked for and refused.** No more than 500 could be had,
so 497 held the fleet's 1,000 relays, two each, and the 300 that join later.
**Every figure here is from virtual machines with tunnelled networks.** Their speeds differ twofold, and their hosts withhold from none to a third of their time, from minute to minute.
`tools/storm/marks.py` and `gauges.py` record, and `phases.py` prints the tables. [Where three nodes break](limits.md) has heavier loads.

**The aim is missed.** It was no promise broken, and a p99 of 1,100 ms. Two runs of three kept every promise, at 1,140 and 1,233 ms. In the third, the hosts withheld up to 15% of a node, and it skipped 3.7% of its starts.

## The table

Run 2 below, of db1e62c5, on the quietest hosts. Beside it is 0.9.0 on nodes as quiet, with its fleet on five large machines. Both were audited whole, and broke no promise.

| Answer time, ms | p50 | p99 |
| --- | --- | --- |
| The work alone | 807 | 866 |
| The limit on this hardware | 817 | 876 |
| Run 2 | 903 | 1,140 |
| 0.9.0, on five machines | 901 | 1,173 |

So it takes 1.1 times the limit, and 1.3 times at p99. `tools/storm/floor.py` gives the work alone: the time until 90% of a round's live seats have finished, with the plan's own faults of workers.
The limit adds 10 ms: a trip to the leader, a round trip and a sync for the commit, and a trip to the reader, at 3 ms a round trip and 4 ms a sync. It has no failover and no lost relay, so it is low at p99.

Each phase is in ms from the round's start, over the seats that its seal counted. A round has about 180 relays, which the table calls machines, and one has finished when all of its seats have.

| Phase | Typical round: half, 90%, last | Slowest 1%: half, 90%, last | 0.9.0's slowest 1% |
| --- | --- | --- | --- |
| Tasks out, by machine | 14, 19, 29 | 15, 221, 865 | 14, 16, 763 |
| Work, by machine | 666, 810, 861 | 788, 1,011, 1,096 | 774, 1,020, 1,121 |
| Results sent, by seat | 425, 708, 862 | 443, 762, 1,109 | 436, 752, 1,132 |
| Results in, by seat | 496, 751, 878 | 612, 897, 1,133 | 537, 838, 1,153 |
| Committed | 896 | 1,189 | 1,200 |
| At its reader | 903 | 1,205 | 1,239 |

| Mean ms of a round | Work for its quorum | Tasks begin late | Workers hold results | To the leader's verdict | News of lost seats | Commit, and to the reader |
| --- | --- | --- | --- | --- | --- | --- |
| With no fault | 811 | 13 | 2 | 38 | 2 | 17 |
| The slowest 1% | 978 | 33 | 18 | 112 | 11 | 67 |
| 0.9.0, with no fault | 811 | 11 | 2 | 37 | 2 | 20 |
| 0.9.0's slowest 1% | 1,074 | 8 | 19 | 95 | 26 | 80 |

| Share of the cores, in run 2 | Computing | Sending | Disk | Withheld by the host | Idle |
| --- | --- | --- | --- | --- | --- |
| A fleet machine | 7% | 2% | 0% | 4% | 87% |
| The nodes | 20 to 31% | 9 to 11% | 1% | 1 to 3% | 56 to 68% |

Sending is the tunnels' processes, and disk is the time that a core idled for it. **The machines mostly wait.** A fleet machine waits for its tasks' timers, which stand for the work. A result waits about 28 ms for its link's [turn](packet-budget.md), and then for a tick.
A leader has an entry in flight for 57 to 66% of the time. A commit takes 15 ms, of which a sync is 2, and a round trip about 2.5. The rest is the replicas' work on it, one after the other.
A node gets about 12,000 packets a second, and 21,500 at most. The relays take 16.5 cores in all, where on five machines they take 5.4.

**The last were last because of a fault.** Of the slowest 150, 93 were open when the relays were killed, 27 when a node was killed, 21 when one froze, and 9 in the cut. In 0.9.0's run those were 79, 57, 8 and 6.
Seats that must stay in the base, or be dealt again, add 167 ms of work, and results take 74 ms longer than usual to be counted. No machine was often the last to send: 1,278 relays were in turn, and none in over 0.5% of the rounds.

## Every run

All were on the same 497 machines, one after another, and every audit finished. *Withheld* is the share of each node's cores that its host took. A probe chose the nodes from ten machines, and chose again after run 1.
The fleet's machines connected to each node every 6 s, since that network delays packets on a path that has been idle. The killed node's connections were reset, which is kinder than a loss of power.

| Run | Build | Withheld, % | p50, p99 ms | Rounds over 1,100 ms | Starts skipped | Failover, ms | Nodes' cores | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.9.0 | 5, 1, 30 | 984, none | | 10% | 1,709 | 6.2 | **178** late seals |
| 2 | db1e62c5 | 3, 1, 2 | 903, 1,140 | 227 | 0 | 271 | 5.4 | 0 |
| 3 | 0.9.0 | 9, 0, 16 | 964, 2,234 | 2,447 | 0.9% | 620 | 6.4 | **10** seals with seats unknown too long |
| 4 | db1e62c5 | 5, 6, 8 | 926, 1,233 | 407 | 0 | 511 | 5.9 | 0 |
| 5 | db1e62c5 | 7, 15, 12 | 961, none | 2,436 | 3.7% | 722 | 6.4 | **135** skipped starts, and **41** such seals |

**The rows follow the hosts more than the build, so they do not show that db1e62c5 is better than 0.9.0.** On about equally starved nodes it skipped more starts, and sealed no round `short`, where 0.9.0 sealed 56.
That is what the fix of [bug 3301](bug-3301-a-full-leader-shed-nothing.md) should do. No run lost a receipt, counted a result twice, or left a live worker's seat out of the base.
The three runs of db1e62c5 also missed the bound of 0.98 on `late_counted_share`, with 0.974 to 0.979. Run 3 had 0.981.

## What stands in the way

- **Killed relays.** A p99 of 1,100 ms allows 150 slower rounds, and run 2 had 227. Three fifths of its slowest began in the two seconds before the relays were killed. Their 5,200 workers keep their seats, and a tenth of the seats is all that a quorum can spare. So those rounds needed 56 ms more work on average.
- **A slow host.** A leader takes 0.6 of its one core, and a commit passes through several sleeping processes, each of which must wait for its host to wake it. From run 2 to run 5, the median round trip to a node went from 2.5 ms to 5, and its p99 from 15 to as much as 63.
  Commits went from 15 ms to 26, and their p99 from 45 to over 115, with every node still over a third idle. Somewhere between 8% and 15% withheld, the storm's faults make it shed.

## Earlier runs, on 997 machines

These were of early builds of 0.9.0, with one relay on each machine. The git history has their tables.

| The fleet's machines | Build | Shards | Withheld, % | p50, p99 ms | Starts skipped | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 100, four runs | 7fef2f91 | 3 | From 22, 0, 23 to 0, 1, 0 | From 1,308, none to 945, 1,249 | 25% to 0 | **715, 269, 38** and 0 |
| 997 | 08fc6aa6 | 3 | 7, 1, 0 | 1,031, none | 4.5% | **149** |
| 997 | The same, with idle cores kept spinning | 3 | 3, 1, 3 | 1,067, none | 4.1% | **138** |
| 997 | 5dbb93c5 | 6 | 8, 4, 0 | 993 and 2,913, of 12,719 rounds | 1,046, with the warm-up | Audit lost |
| 997 | The same, on other nodes | 6 | 1, 0, 0 | 985, 3,719 | 0.9% | **160** |
| 997 | The same | 3 | 0, 0, 1 | 942, 1,493 | 0 | Audit lost |

Most violations were skipped starts and late seals. One run left 590 live workers' seats out of a round's base, and three skipped starts 2 s after the jobs began. Those were bugs [1980](bug-1980-queues-at-a-node.md) and [1981](bug-1981-first-seconds.md).
Two audits were lost, one to overload and one because the machines had to go back. With four auditors of 8 cores, an audit now ends 30 s after the load.

`wide-fleet.toml` ran once then, with 18 shards on nine nodes, two of them starved. It skipped 35% of its starts and had 8,149 violations. The nodes used 43 cores, where 0.5.0 [used 25](large-runs.md#with-polls-and-trays). The cause of that rise is not known, and it has not been run since.

These changes were tried then, one run each, with the fleet on 7 large machines. Runs of one build differ by about 200 slow rounds.

| Build | Shards | p50, p99 ms | Rounds over 1,100 ms | Held, ms | Nodes' cores | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 3 | 936, 1,258 | 513 | 7 to 24 | 6.6 | 0 |
| The same | 6 | Audit lost | 318 | 7 to 22 | | |
| A shorter hold, four gateways a node, and a quicker dial | 6 | 914, 1,265 | 480 | 2 to 8 | 10.3 | 0 |
| The shorter hold, and compression always | 6 | 910, 1,207 | 417 | 2 to 6 | 8.6 | 0 |
| The shorter hold alone | 6 | 900, 1,130 | 227 | 2 to 6 | 7.8 | 0 |
| The shorter hold, and compression always | 3 | 921, 1,215 | | | | 0 |
| Each node held to 180 Mbit/s, with compression in a queue | 6 | 1,296, none | 2,088 skipped | | 10.4 | **331** |
| The same, with no compression | 6 | None | 8,890 skipped | | 10.5 | **6,474** |

### A hold that fed on itself

A leader works out [a hold](holding-results.md) from its job's last seals, and allows 30 ms for a result's way. Behind spaced links that takes 50 to 75. So each round sealed later than its hold allowed for, and the next hold was longer.
A gateway now takes its spacing off the hold. That gained 10 to 20 ms in every round.

### Compression in a queue

In the first run on 997, commits took 150 to 470 ms after a node froze, with the leaders' cores half idle, syncs of 4 to 26 ms, and a round trip of under 15 ms from the fleet to either node. Every entry, and half of the results,
then cross the one path between the two that are left. Zstandard at level 1 leaves 63% of an entry and 41% of a gateway's report, at 320 MB a second.

Compressing always cost CPU and gained nothing on healthy nodes, so a link does it only while its round trip is 15 ms over its least. The last two rows show the gain on a narrow network.
Those rows also left live workers' seats out of the base, 33 and 8 times.

### What failed

- **Keeping idle cores spinning.** In the probe it cut the withheld time by two thirds, so the loss is a sleeping core's wait for its host. But in the storm the nodes' processes waited longer for a core, and calm commits took 37 ms and not 25.
- **Six shards.** They shorten each commit, and cost two more cores. That won on quick nodes, and filled a slow one. The default stays, though they [win at twice the load](limits.md).
- **A quicker dial after a relay dies,** within 0.6 s and not 1.5. Even with four gateways it left as many slow rounds, and the worst took 2.0 s and not 1.5.
