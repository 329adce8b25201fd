# Fewer ticks, in fewer processes

This describes commit 88e5298f, which was [held back](held-back.md).

## The problem

The storm took 0.53 to 0.56 of 5c343fb's CPU, and `storm-small` 0.86. The aims were 0.4 and a half, with no worse a p99.
[Small savings](steady-replicas.md#what-failed) had nearly all failed, so this looked for whole processes and ticks to do without.

## Where all of it goes

The storm's first 28 s with its kill, on 32 cores, unmetered and unaudited. One run each.

| Cores | Three shards | Two shards | Three, with bystanders |
| --- | --- | --- | --- |
| Shards' replicas | 1.86 | 1.42 | 1.81 |
| Gateways | 1.32 | 1.21 | 1.33 |
| Fronts | 0.21 | 0.20 | 0.22 |
| The catalog, mostly for the live count | 0.10 | 0.10 | 0.10 |
| Watchers, porters and the killed node's start | 0.07 | 0.08 | 0.07 |
| **All** | 3.56 | 3.01 | 3.53 |
| The fleet, which shows the host's speed | 3.63 | 3.47 | 3.61 |
| p50, p99, p99.9, ms | 857, 963, 1,216 | 857, 967, 1,254 | 856, 1,016, 1,239 |
| Failover, ms | 144 | 235 | 151 |

I had suspected a hidden cost, such as metrics or a restarted node's imports. Those are small, but these runs ended a second after the restart, and so hid [what follows it](#a-restart). A leader takes 0.43 core and a follower 0.11.
No Python function has over 1.2% of the processes outside gateways. A shard with almost no load still takes 0.23, and a gateway 0.06.

**Two shards by default were rejected.** They save an eighth, but each leader has half as much again to take over, a lost node delays half of the jobs, and there is less room on a slow host.
`init --shards 2` gives that trade to whoever wants it. On five nodes, three shards took 5.65 cores and five took 6.38, both with bystanders, and on a host whose speed varied twofold.

## Small loads

One periodic job keeps a shard from [resting](resting.md). So 40 small jobs kept nine replicas ticking, and each gateway reporting to three leaders.

`storm-small` with its faults, cut to 55 s. All of these ran side by side on 16 cores, with two gateways a node.

| Build | Cores | p50, ms | p99, ms | Failover, ms |
| --- | --- | --- | --- | --- |
| 5c343fb | 1.74, 1.72 | 848, 852 | 1,091, 1,087 | 178, 192 |
| 72387ea | 1.48 | 851 | 1,072 | 124 |
| Light jobs fill one shard, with the small savings below | 0.99, 0.98 | 851, 857 | 1,087, 1,086 | 143, 158 |
| And ticks of 32 ms | 0.90, 0.89 | 852, 855 | 1,062, 1,081 | 140, 150 |

Then the whole scenario, with three clusters of each build side by side:

| Build | Cores | 5c343fb's beside it | p99, ms | 5c343fb's |
| --- | --- | --- | --- | --- |
| Ticks of 36 ms | 0.888, 0.881, 0.860 | 1.743, 1.734, 1.706 | 1,076, 1,104, 1,074 | 1,086, 1,091, 1,081 |
| And frames noted without NumPy, and one timer fewer in fronts | 0.892, 0.879, 0.876 | 1.791, 1.764, 1.761 | 1,084, 1,094, 1,113 | 1,095, 1,089, 1,065 |

That is 0.507 and then **0.498, which meets the aim with no margin**. The last three were audited, and broke no promise.
Over the six, p99 was 1,091 ms against 1,085, and p99.9 about 1,230 against 1,175, probably because each fault now hits every job.

**Light jobs fill one shard.** The bound is 50,000 seats a second, a third of the load that costs as much as a shard's ticks. What it costs:

- One election delays every such job, where it delayed a third. Losing either other node delays none.
- A job cannot move. If those 100 jobs are all updated to wide ones, they share one shard's limit.
- Only a declared load can be gathered. Submitted jobs, panels and aggregates of large values are still spread.

My first version gathered on any cluster. Where shards are on different nodes, that made all jobs depend on the same three, so it is now only where all have the same nodes.

**Sparse ticks** add 6 ms on average to a round of at least 0.6 s. The rule goes by the whole cluster's rate of tasks, since a gateway steps at every shard's ticks.
At 32 ms the replicas gained little. That is probably because followers take a gap of 32 ms for a late beat, and probe the leader's node. So it is 36.

## Small savings

Each node ran a different build in one cluster, and the builds changed places. The noise is about 1%.

| Change | Gain |
| --- | --- |
| A steady leader keeps its list of voters and skips its review of seats, and the log is given blocks ahead | 4% of a lightly loaded leader. A sync alone took 270 µs of CPU, not 320, but followers showed nothing. |
| A leader's chores wait until its entry commits | Not timed alone |
| A gateway of 64 to 1,000 workers with ample slots counts them 10 times a second, not 43 | Not timed alone. Counting had 8% of such a gateway. |
| A process dials a closed port for one group, not for each | Not timed alone. Dialling had over 0.1 core while a node was down. |
| One check of a small value in 16 is timed | Not timed alone. The timing had 8% of the replicas in `storm-votes`. |

## A restart

In a storm of 50 s, the shards' replicas took 3.5 cores for the 10 s after the killed node came back, against 1.7. That node replays its log and catches up, and every replica's first snapshot falls then too.
History had a third of the returning replicas' CPU. Nearly every replayed record was already stored, and each is looked up again and read by statements of its own.
Comparing them in batches might save 2 of the restart's 9 CPU seconds. That is left to do.

## Five replicas

One pair of 50 s took 8.9 cores, against 5c343fb's 11.1. The host was starved in both, and 5c343fb sealed only 3,577 of 12,500 rounds, so **this shows nothing** about the gain.

## What failed

| Idea | Result |
| --- | --- |
| [Bystanders](bystanders.md) on three nodes | No CPU, and 50 ms of p99. I had counted a report from every gateway at every tick, but one with no stake already skips many. |
| Unix sockets with no TLS between a node's own processes | 1% of a leader at the full load, and nothing in gateways. The profile had promised 3% of everything. Built in "Link a node's own processes by Unix sockets", and replaced. |
| Prefetching the 12,500 cache lines of a leader's hot functions, types and objects at each tick | Nothing |
| Huge pages for half of the heap and the interpreter's own code | Nothing |
| glibc's allocator in place of Python's | 9% more in a leader |
| Pacing a snapshot's thread | Entries took 10.1 and 28 ms at p50 and p99, against 9.2 and 29 unpaced, and 8.1 and 25 with no snapshot. There were 88, each of 10 MB. |

**A profile of cold code overstates every saving.** Whatever runs first after a sleep seems to pay for the rest, and when it is removed the next thing pays. Only fewer ticks and processes gave what they promised.

## Not built

| Idea | Why |
| --- | --- |
| Reserves are sent batches | About 2% by the profile. A reserve could then neither win an election at once nor miss its leader quickly. |
| One gateway a node until it is crowded | Perhaps a fifth of a small cluster's CPU. But relays arrive together, and would all be on the first before a second listened. |
| Snapshots by the cost of applying the log | A follower replayed 150,000 small rounds, 71 MB, and its node served again in 3 s. A snapshot comes at about 128 MB, so twice as many would save a second or two. |
