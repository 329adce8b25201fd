# Faults on separate machines

The simulator and the one-machine drills fake power loss, partitions and slow disks. These runs used virtual
machines whose unsynced writes really vanish, with TLS on and the drill auditing from other machines.
[docs/scaling.md](../docs/scaling.md#the-machines) describes them. The load was 3,000 workers and 40 jobs of
fan-out 1,000 every 2 s, on three nodes that each led one shard.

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
