# Where the time goes on 1,000 machines

`storm-machines.toml --relay 40` with TLS, against three nodes of 8 cores, with the fleet's 1,000 relays on 997 machines. The 300 that join later share those.
**Every figure here is from virtual machines with tunnelled networks.** The tunnels use about one core of each node, and the machines' speeds differ twofold, and from minute to minute.
`tools/storm/marks.py` and `gauges.py` record, and `phases.py` prints the tables.

**The aim is missed.** Of five runs, three broke promises. Two lost their audits: one was overloaded, and the other skipped no start and had a p99 of about 1,500 ms, against an aim of 1,100.

## The questions

One host has no network, and its fleet, relays and nodes share its cores. It leaves these open.

1. Do the scripts and the marks work across machines? Six small ones can tell.
2. On three nodes of their own, which phases make the storm slower than its limit, and what does a node's network cost? It takes about 100 machines for the fleet, or 7 large ones to compare builds.
3. With one relay on each of 1,000 machines, is every promise kept, with a p99 of 1,100 ms or less? If not, why are the last rounds last?
4. Why do some machines lose a fifth of their time to their hosts, though a busy loop on them loses none? Eight can tell, with no fleet.
5. Do nine nodes still keep every promise in `wide-fleet.toml`? Its fleet needs nine more machines.

## The table

Run 5 below: 5dbb93c5, with `init`'s defaults. The machines had to go back before its audit had ended, so **it has no verdict**. The figures cover 14,236 of its 15,000 timed rounds.
The leaders' marks show that all 500 jobs sealed all 37 rounds. Run 1, of 08fc6aa6, was the first table, and is beside it.

| Answer time, ms | p50 | p99 |
| --- | --- | --- |
| The work alone | 807 | 866 |
| The limit on this hardware | 817 | 876 |
| Run 5 | 942 | 1,493 |
| Run 1, of the 95% of starts that it did not skip | 1,022 | 2,628 |

`tools/storm/floor.py` gives the work alone: the time until 90% of a round's live seats have finished, with the plan's own faults of workers. The limit adds 10 ms: a trip to the leader, a round trip and a sync
for the commit, and a trip to the reader, at 3 ms a round trip and 4 ms a sync. It has no failover and no lost relay, so it is low at p99.

Each phase is in ms from the round's start, over the seats that its seal counted. A round has about 185 machines, and one has finished when all of its seats have.

| Phase | Typical round: half, 90%, last | Slowest 1%: half, 90%, last | Run 1's slowest 1% |
| --- | --- | --- | --- |
| Tasks out, by machine | 14, 19, 34 | 21, 32, 608 | 15, 24, 37 |
| Work, by machine | 672, 815, 868 | 825, 1,120, 1,329 | 786, 1,400, 2,153 |
| Results sent, by seat | 424, 716, 869 | 447, 768, 1,335 | 440, 809, 2,231 |
| Results in, by seat | 493, 777, 895 | 929, 1,312, 1,469 | 1,517, 2,091, 2,439 |
| Committed | 923 | 1,548 | 2,670 |
| At its reader | 942 | 1,637 | 2,776 |

| Mean ms of a round | Work for its quorum | Tasks begin late | Workers hold results | To the leader's verdict | News of lost seats | Commit | To the reader |
| --- | --- | --- | --- | --- | --- | --- | --- |
| With no fault | 812 | 12 | 2 | 53 | 3 | 20 | 17 |
| The slowest 1% | 1,034 | 10 | 9 | 409 | 19 | 78 | 95 |

| Share of the cores | Computing | Sending | Disk | Withheld by the host | Idle |
| --- | --- | --- | --- | --- | --- |
| A fleet machine, in run 1 | 7% | 2% | 0% | 1% | 90% |
| The nodes, in run 5 | 35 to 37% | 13 to 15% | 1% | Under 1% | 48 to 50% |

Sending is the tunnels' processes, and disk is the time that a core idled for it. **The machines mostly wait.** A fleet machine waits for its tasks' timers, which stand for the work. A result waits about 28 ms for its link's [turn](packet-budget.md), and then for a tick.
A leader has an entry in flight for 73 to 78% of the time. A commit takes 21 to 30 ms, of which a sync is 2 to 6, and a round trip about 5. The rest is the replicas' work on it, one after the other.
A node gets about 12,000 packets a second, and 23,500 at most.

**The last were last because of a fault, and then waited for others.** Of the slowest 143, 63 were open when a node was killed, 48 when the frozen relays thawed, 20 in the cut, and 12 from the killing of relays to the node's freeze.
Half of their results were sent as early as ever, and took 480 ms to be counted, where 70 is usual. Seats that must stay in the base add 220 ms of work. No fleet machine was often the last to send: 1,239 relays were in turn, and none in over 1% of the rounds.

## Every run

*Withheld* is the share of each node's cores that its host took. Where there were spare machines, a probe of wake-ups chose the three nodes. The fleet's machines connected to each node every 6 s,
since that network delays packets on a path that has been idle. The killed node's connections were reset, which is kinder than a loss of power.

| Run | The fleet's machines | Build | Shards | Withheld, % | p50, p99 ms | Starts skipped | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| | 100 | 7fef2f91 | 3 | 22, 0, 23 | 1,308, none | 25% | **715** |
| | 100 | The same, metered | 3 | 0, 12, 41 | 1,250, none | 17% | **269** |
| | 100 | 7fef2f91 | 3 | 7, 1, 0 | 985, 1,920 | 0.8% | **38** |
| | 100 | The same, metered | 3 | 0, 1, 0 | 945, 1,249 | 0 | 0 |
| 1 | 997 | 08fc6aa6 | 3 | 7, 1, 0 | 1,031, none | 4.5% | **149** |
| 2 | 997 | The same, with idle cores kept spinning | 3 | 3, 1, 3 | 1,067, none | 4.1% | **138** |
| 3 | 997 | 5dbb93c5 | 6 | 8, 4, 0 | 993 and 2,913, of 12,719 rounds | 1,046, with the warm-up | Audit lost |
| 4 | 997 | The same, on other nodes | 6 | 1, 0, 0 | 985, 3,719 | 0.9% | **160** |
| 5 | 997 | The same | 3 | 0, 0, 1 | 942, 1,493 | 0 | Audit lost |

Most violations were skipped starts and late seals. No audit found a receipt lost, or a result counted twice. **Run 4 left 590 live workers' seats out of a round's base,** and did the like in one more. Both were `short` anyway. It also had two stale live counts.
One node was 82% busy all through it, and a round trip to that node took over 115 ms a tenth of the time. Three runs skipped starts 1.7 to 2 s after the jobs began, with no fault. Both were traced later, as bugs [1980](bug-1980-queues-at-a-node.md) and [1981](bug-1981-first-seconds.md).

`wide-fleet.toml` ran once, with 18 shards on nine nodes and its fleet on nine more machines. It skipped 35% of its starts and had 8,149 violations, of which 71 were results that had no outcome when the drill ended.
Two nodes lost 180 and 280 s to their hosts, and the fleet lagged by 369 ms, which voids its times. But the nodes also used 43 cores, where 0.5.0 [used 25](large-runs.md#with-polls-and-trays).
At the busiest, each node's four gateways took 1.5 to 2.9 cores and its replicas 1.7 to 3.1, of which the catalog's was 0.6 to 0.8. The cause of the rise is not known.
A later profile of gateways with 1,000 relays and no fault was flat: TLS 13%, workers' sockets 7%, writes to leaders 5%, and relays' frames 3%. Compression took 4%, though the network was not narrowed.

## What was changed

One run each, in this order, on one set of nodes, with the fleet on 7 large machines. Runs of one build differ by about 200 slow rounds, so only the large steps mean much.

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

In run 1, commits took 150 to 470 ms after a node froze, with the leaders' cores half idle, syncs of 4 to 26 ms, and a round trip of under 15 ms from the fleet to either node. Every entry, and half of the results,
then cross the one path between the two that are left. Zstandard at level 1 leaves 63% of an entry and 41% of a gateway's report, at 320 MB a second.

Compressing always cost CPU and gained nothing on healthy nodes, so a link does it only while its round trip is 15 ms over its least. The last two rows show the gain on a narrow network. Its share in run 5's gain is not known.
Those rows also left live workers' seats out of the base, 33 and 8 times.

### What failed

- **Keeping idle cores spinning.** In the probe it cut the withheld time by two thirds, so the loss is a sleeping core's wait for its host. But in run 2 the nodes' processes waited longer for a core, and calm commits took 37 ms and not 25.
- **Six shards.** They shorten each commit, and cost two more cores. That won on quick nodes, and filled a slow one in run 4. The default stays.
- **A quicker dial after a relay dies,** within 0.6 s and not 1.5. Even with four gateways it left as many slow rounds, and the worst took 2.0 s and not 1.5.

## What stands in the way

A p99 of 1,100 ms allows 150 slower rounds. On the best nodes these two alone make 210 to 370.

- **Killed relays, 130 to 200 rounds.** Their 5,200 workers keep their seats, and a tenth of the seats is all that a quorum can spare. Their handshakes take about 0.5 ms each, inside the gateways' steps, and queue for up to 0.5 s. Handshakes on the idle cores should end that.
- **A killed node, 90 to 170 rounds.** For 0.7 s about 60 of each round's 2,000 seats are `unknown`, on every shard, where 40 were `silent` just before. The quorum then needs 150 ms more of work.

Past those, a slow node tips the cluster over once another is lost. The balancer took about 50 s to find such a node slow, and meanwhile passed it shards that it lost again within a second. Its chore does not show a slow network or slow wake-ups.
