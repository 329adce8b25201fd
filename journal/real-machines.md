# Faults on separate machines

The simulator and the one-machine drills fake power loss, partitions and slow disks. These runs used virtual
machines whose unsynced writes really vanish, with TLS on and the drill auditing from other machines.
[docs/performance.md](../docs/performance.md#the-machines) describes them. The load was 3,000 workers and 40 jobs of
fan-out 1,000 every 2 s, on three nodes that each led one shard. [The last section](#the-storm-on-three-machines) has the full storm.

## The faults

| Series | Faults, in order |
| --- | --- |
| Power and partitions, 150 s | Power loss to a leader with its marks cleared, as by a reboot; to another with its marks kept; to all three, both ways. Then 6 s each of: a minority cut off, a node that cannot send, one that cannot hear, a bridge (a and b cut, c hears both), and a node cut off from workers too. Last, all three apart for 4 s. |
| Disks, clocks and a blank node, 170 s | One disk at 20 operations a second; one at 1 MiB/s; all at 1,000 operations a second. Clocks stepped by +1 h, -1 day, +3 s and -2 h, and left so. A machine destroyed, and a blank one started in its place a minute later. |

The audit was told nothing of the slow disks or the clocks, so it made no allowance for them.

[machines-power.toml](../scenarios/machines-power.toml) and [machines-disks.toml](../scenarios/machines-disks.toml)
give the load and each fault's time. They were written for the runs at e437b50. Those and later ones had their fleet on four
machines of 4 cores. The earlier runs' files were not kept.

## Every run

| Series | Commit | Nodes | Violations | What they were |
| --- | --- | --- | --- | --- |
| Disks, clocks, blank | a664934 | 4 cores | 0 | 3.6 million contributions. p99 974 ms, worst 1,055 ms, failover 220 ms. |
| Power, partitions | b2c6b86 | 2 cores | 62 | 49 of promise 4 and 13 of promise 6. Those listed fell in the 6 s after the first power loss, when two busy 2-core nodes took on the third's workers. Workers took over 15 s to come back. |
| Power, partitions | fd5d125 | 4 cores | 15 | 11 of promise 4 in the bridge. 4 of promise 6 at its heal: a count that lacked one gateway. |
| Power, partitions | 2c8920b | 4 cores | 44 | 11 of promise 4 in the bridge. 33 of promise 3, because the faults were applied up to 5.4 s behind their plan and outlasted what the audit had been told. |
| Power, partitions | e5d040d | 4 cores | | Too little time was allowed for joining. |
| Power, partitions | c1cea71 | 4 cores | 11 | 10 of promise 4; those listed were in the bridge. 1 of promise 6, from a node just after it rejoined: 2,247 when at least 2,585 were live. |
| Power, partitions | 214e68d with c78707c's change | 4 cores | 0 | One node was 10 ms from the others. |
| Power, partitions | e437b50 | 4 cores | 0 | 3.0 million contributions. Each fault came within 0.6 s of its time. Over 2 s from the three times without a majority, every round was complete: p99 1,045 ms, worst 1,653 ms. With them, p99 5,662 ms and 239 skipped starts. |
| Disks, clocks, blank | e437b50 | 4 cores | 0 | Void for the blank node, which a mistake in launching started 30 s late, after the load had ended. 3.7 million contributions. p99 942 ms, worst 993 ms, failover 156 ms. |
| Disks, clocks, blank | e437b50 | 4 cores | 0 | The same scenario, on time. 3.7 million contributions. p99 938 ms, worst 997 ms, failover 167 ms. The blank node was serving within 4 s, and led its shard after 8 s. |
| Power, partitions | ee29562 | 4 cores | 0 | 3.0 million contributions. Each fault came within 0.6 s of its time. Over 2 s from the three times without a majority, every round was complete: p99 1,099 ms, worst 1,706 ms. With them, p99 6,194 ms and 256 skipped starts. |
| Disks, clocks, blank | ee29562 | 4 cores | 0 | Void for the blank node, which the same mistake started 30 s late. 3.7 million contributions. p99 949 ms, worst 1,031 ms, failover 161 ms. |
| Disks, clocks, blank | ee29562 | 4 cores | 0 | The same scenario, on time. 3.7 million contributions. p99 948 ms, worst 1,163 ms, failover 185 ms. The blank node was serving within 4 s, and led its shard after 7 s. |
| Power, partitions | d81055c | 4 cores | 0 | 3.0 million contributions. Each fault came within 0.5 s of its time. Over 2 s from the three times without a majority, every round was complete: p99 995 ms, worst 1,466 ms. With them, p99 5,348 ms and 220 skipped starts. |
| Disks, clocks, blank | d81055c | 4 cores | 0 | 3.7 million contributions. Each fault came within 0.3 s of its time, as did the blank node's start. p99 930 ms, worst 1,055 ms, failover 153 ms. The blank node was serving within 2 s, and led its shard after 6.4 s. |
| Power, partitions | 46331f7 | 4 cores | 0 | 3.0 million contributions. Each fault came within 0.4 s of its time. Over 2 s from the three times without a majority, every round was complete: p99 998 ms, worst 1,715 ms. With them, p99 5,326 ms and 224 skipped starts. |
| Disks, clocks, blank | 46331f7 | 4 cores | 0 | 3.7 million contributions. Each fault came within 0.3 s of its time, as did the blank node's start. p99 943 ms, worst 1,071 ms, failover 252 ms. The blank node gave a count after 0.8 s, and led its shard after 6.2 s. |

No run lost a receipt, counted anything twice, or showed two versions of a seal.

Across machines, the audit does not know which node is cut off, and allows 5 s for a fault to end. So two things were
read from the records of the power run at e437b50. Each node that was cut off stopped giving a count within 1.2 s.
The overdue seals were all in their readers' hands 1.8 and 1.6 s after the nodes were due to be started again, and 1.1 s
after the last heal was due. At ee29562 the counts stopped within 1.1 s, and the seals took 2.5, 2.0 and 0.8 s. The 2.5 s
includes 1.4 s until the last node was listening.

At d81055c the counts stopped within 1.0 s, and the seals took 1.1, 1.0 and 1.1 s. The first two include 0.6 s until the last
node was listening. Each node gave a count again within 1.4 s of its heal, and all three gave one throughout the bridge.

At 46331f7 the counts stopped within 1.0 s, and the seals took 1.3, 1.2 and 0.5 s. The first two include 0.8 and 0.9 s until the last
node was listening. Each node gave a count again within 1.2 s of its heal, and all three gave one throughout the bridge.

## What they found

**A bridge breaks promise 4 for under two seconds.** A leader on a stops hearing b's gateways, and after 200 ms
calls their seats silent. Those workers are alive and c hears them, so the promise says that their seats are owed.
The rounds that seal meanwhile have a lower quorum than they should, though never one under the floor.
[partial-partitions.md](partial-partitions.md) has the fix.

**A count could miss one gateway of a node.** After the bridge healed, TCP resumed one gateway's link later than
its sibling's. The catalog heard the node, and so took its count for whole. A census now says how many gateways
its node has. A later low count had another likely cause, in [live-count.md](live-count.md#where-it-is-merged).

**Reconnecting over TLS was too slow.** See [scaling-out.md](scaling-out.md#what-broke).

**Kept marks do no harm.** A power loss that spares shared memory is not a real reboot, but the mark is written
only after a sync, so the disk still proves itself.

**An accident tested old disks.** A launch script put the founding copies of all three folders back under their
old marks. Every group stopped, and `status` named the three disks and the command that would go on.

## The storm on three machines

The target is 40,000 workers on three machines of 8 cores, with TLS. With direct workers, 0.1.0 collapsed there.
These runs asked whether [relays](relay.md) carry it. With relays it keeps every promise, and misses the aim of 950 ms at p99 by about 350 to 600 ms.

All ran on one set of machines, in the order below, each on a new cluster with `init`'s defaults: three shards, and four
gateways a node. The fleet, its relays of 400 workers and the audit were on seven more machines of 8 cores. A loop of Python took
66 to 81 ms on the nodes and 48 to 90 ms on the fleet's machines. The shortest round trip was 3 ms.

Node a led the catalog and a shard. It was cut off at about 19.0 s, lost power within 0.8 s, and was started again at 27.1 to 27.3 s with its
marks cleared. The cut makes the loss silent, as a real one is. Without it, the machine answers with resets at once, which is
easier. Node b led another shard, and was frozen from 45 to 48 s.

### Every run of the storm

| Run | Commit | Violations | p50, p99, p99.9 ms | Worst ms | Failover ms | Node cores | Relay cores | Fleet lag, p99 ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 7a8c8c0 | 0 | 905, 1,548, 1,839 | 1,954 | 1,124 | 7.5 | 4.8 | 9 |
| 2 | 7a8c8c0 | 0 | 901, 1,344, 1,599 | 1,712 | 370 | 7.0 | 4.6 | 7 |
| 3 | 7a8c8c0 | 0 | 909, 1,317, 1,553 | 1,730 | 378 | 7.4 | 4.8 | 7 |
| 4, `--shards 6` | 7a8c8c0 | 0 | 920, 1,529, 1,774 | 1,954 | 486 | 9.8 | 4.9 | 8 |
| 5, direct | 7a8c8c0 | Never began | | | | | | |
| 6 | e2426fa | 0 | 928, 1,396, 1,654 | 1,799 | 405 | 8.1 | 5.0 | 8 |
| 7 | e2426fa | 0 | 911, 1,298, 1,487 | 1,658 | 264 | 7.7 | 4.9 | 8 |
| 8 | e2426fa | 0 | 916, 1,342, 1,553 | 1,640 | 309 | 7.8 | 4.7 | 7 |
| 9, direct | e2426fa | 384,823 | 7,798, never, never | never | 603 | Void | | 9 |

In each relayed run, all 15,000 timed rounds were complete and none was short, skipped or past its deadline. Each audited 36.6 million
contributions, at 495,000 a second, and workers spent over 99.9% of their connected time on relays. All seven missed the scenario's
bounds on p50 (880 ms), p99 (1,000), p99.9 (1,250) and CPU (4.5 cores). All but run 7 missed that on failover (300 ms), and run 4 that on
memory (5.3 GB against 5, where the others took 4.2 to 4.3). They met the rest.

Runs 6 to 8 were made because the leader had meanwhile been given less to do in a death wave. They show no gain in p99. They used
8% more CPU, but the commits did not alternate, so that cannot be told from a drift in the machines.

### Where the slow rounds are

These are the timed rounds that took over 1,000 ms, by the second in which they were due to start. A p99 under 1,000 ms allows 150.

| Run | 10 and 11 s: deaths and pauses | 18 to 20 s: flood and power loss | 44 and 45 s: freeze | The other 53 s | p99 of those 53 s, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | 155 | 532 | 270 | 112 | 994 |
| 2 | 1 | 466 | 256 | 84 | 983 |
| 3 | 77 | 474 | 341 | 164 | 1,006 |
| 4 | 0 | 442 | 461 | 423 | 1,038 |
| 6 | 43 | 510 | 340 | 648 | 1,053 |
| 7 | 3 | 413 | 229 | 68 | 988 |
| 8 | 3 | 465 | 301 | 172 | 1,007 |

Run 6's others were mostly from 27 to 36 s, while node a came back and 12,000 workers joined.

**A silent node delays every shard's open rounds.** New leaders were in place 180 to 340 ms after each freeze. But in runs 1 and 2, the shards that
kept their leaders were also about 200 ms late at the freeze and 300 to 700 ms at the power loss, and their seals still had up to about 100 unknown seats. A third of each round's seats are
behind the lost node, and stay owed until their relays have switched and resent. So the freeze alone puts over 1% of the rounds
past 1,000 ms. The throw-away relay's p99 of 956 ms was on 0.1.0, which dropped such seats from the quorum and did not wait for them.
That is the likely difference, but it was not run on these machines.

**The wrong guess was the leader's process.** In run 1 the busiest took 0.75 core before any fault, and lost its shard at 11.5 s with no node
at fault. In the flood, the slowest shard was one that had kept its leader. Run 4 tested the guess with twice the shards. Each leader still took 0.42 to 0.49 core,
against 0.44 to 0.67 in runs 2 and 3, so most of a leader's cost does not follow its load. The tail was no better. Run 1's failover of
1,124 ms was not traced: its elections took under 300 ms, and no shard's readers waited over 380 ms between seals.

**The median misses with no fault.** In the first 7 s, p50 was 889 to 906 ms and p99 948 to 973. In runs 1 to 3, the median round
sealed after 865 to 869 ms, and took 23 to 31 ms more to reach its reader.

**The network is no longer the wall.** A calm node took in about 3,000 packets a second, and no tunnel dropped one.
The busiest second, at 23,000 to 29,000, was that of the power loss. It is also when the partitioned workers return, and
they presumably dial the nodes before they find their relays again. The two remaining nodes then used about 6 of their 8 cores.

### Direct workers

In run 5, only 22,276 of the 40,000 workers had joined after 44 s, so the drill stopped before its warm-up. With no round open, the
nodes were taking in 76,000 to 101,000 packets a second each, and one tunnel was dropping 6,900.

Run 9 allowed 105 s for joining, and then collapsed from its first round, as 0.1.0 had. Of the 15,000 timed starts, 47% were skipped.
Of the rest, 80% were short and 0.1% complete, at 168,000 results a second. The nodes counted 9,000 to 27,000 live workers. Their tunnels were
dropping packets before any job began, and up to 28,000 a second afterwards. Shedding rounds cannot relieve that, since heartbeats alone fill them.

| Promise | Violations | What they were |
| --- | --- | --- |
| 1 | 371,124 | Results of living workers that had no outcome when the drill stopped waiting. |
| 3 | 9,123 | Seals over a second late by the audit's schedule. Some jobs began seconds late and stayed so: the two examined, by 9.4 and 4.6 s. |
| 3 | 4,123 | Starts that were skipped with no node starved or lost. The audit is told nothing of a full network. |
| 4 | 140 | Seals with seats that were unknown for longer than the grace. Not traced. |
| 4 | 2 | Seals that left live workers' seats out of the base. Both were short anyway. Not traced. |
| 5 | 311 | Late work counted past its 30 s window, by the audit's schedule. The three listed were sent 21 to 26 s after their rounds' real deadlines, so those come from the slip. The others were not examined. |

No receipt was lost, nothing was counted twice, and no seal had two versions. The drill gave the nodes 25.9 cores, which is more than
they have. A node that missed the first reading of its CPU was charged for all that it had used before, which has since been mended. The machines were 6 to 7 cores busy each, tunnels included.
