# Speed: what each step bought

All runs are `calm.toml` or `storm.toml` at full size on a 32-core virtual machine that also runs the fleet.
Current figures are in [performance](../docs/performance.md).

## First, the machine

The same commit used 5.7 cores at one time and 7.8 a quarter of an hour later, and the fleet moved with it, from
13.2 to 16.6. Within one minute, two runs of one build gave 6.8 and 8.4. The host has other tenants, and nearly all
of the time here is cache misses, so their use of memory shows as our CPU. Only alternating runs mean anything.
Twice I credited a change with a gain that vanished on the second pair.

**My first estimate was wrong by a factor of three.** I costed the design from warm microbenchmarks: 0.7 µs a NumPy
call, 2.5 µs a read. A process that wakes 70 times a second beside a fleet that churns hundreds of megabytes starts
every batch cold. The first full run took 8.0 cores, where I had added up 2.5.

## What was found, in order

| Finding | How I knew | Change | Effect |
| --- | --- | --- | --- |
| A snapshot copied 64 MB of seats on the loop | 375 ms of a leader's profile, in page faults; elections in a calm run | The thread copies, and takes back later writes from an undo list | No copy on the loop |
| Tasks waited 20 ms to share frames, and shared too few | 2.0 to 2.4 frames out a worker-second | Periodic rounds open 80 ms early; workers wait for `start_ms` | 1.65 frames, and no wait |
| 80 entries a second | Fixed costs led the profile | 24 ms between entries, 14 ms between polls | With the two above, in three alternating pairs: 8.6 to 9.0 cores became 6.5 to 7.4, and p99 1,520 to 1,752 ms became 979 to 1,038 |
| Contributor lists took 5.3 bytes each once workers had moved | 3.3 MB/s of history | A table of id prefixes; packed once, by the leader | 2.3 bytes |
| Tasks started late | `start_ms` counted from before the gateway's poll, and ignored transit | Gateways follow the shard's clock; followers acknowledge before they apply | p50 about 880 became about 865 |
| Python objects for each frame | A fifth of a gateway's samples | Whole frames are parsed as one array | Inside the noise |

## Overload fed itself

With the machine oversubscribed, one run had 122 elections and left 2.7 million results unanswered. Each step of the
spiral was ours:

1. A slow gateway was given up after 200 ms, so its seats were offered again, which added a third to the load.
2. Contested seats were handled one by one in Python, on all three replicas.
3. A gateway's backlog was copied whole for each report.
4. The slow leader lost an election, and every gateway then resent everything.

A silent gateway then got 600 ms (now 1 s) if anything else on its node is heard, and more after a wrong guess. Contested
seats are columns. A backlog is cut up once. A leader that turns out to have been slow, not dead, lengthens the next
election timeouts. A node that freezes is still given up in 200 ms, because all of it falls silent together.

## The slowest rounds in the storm

I expected the pauses and the partition to set the tail. They barely show: a crowd of silences is believed after one
missed beat, which is sooner than most rounds need the verdict. On a fast host only 8 of 16,000 rounds took over
1,050 ms, and p99 (974) was the calm distribution's own. On a slow host the tail was the seconds in which four
gateways carried six gateways' workers (p99 1,139, and a late census broke promise 6), and those in which the fleet
itself ran behind. So large machines now run three gateways a node. That cost about 13% more CPU and gave p99 1,056
on the same slow host. It trades one half of the headline for the other, and I chose the half that is a promise.

## Two cores

At 4,000 results a second the cluster still took 1.6 of two cores, all fixed costs, and starved the fleet: 70% of
rounds were complete. Prompt receipts were limited to bursts, and a shard with small batches now stretches its pace
when the machine is saturated. At first that applied to every shard. At full load it saved little and added 100 ms.

## What did not work

| Tried | Result |
| --- | --- |
| Pinning each gateway to a core, and the fleet to the rest | Worse: 8.4 cores against 7.9, p99 1,361 |
| Huge pages for the fleet | 16.4 cores against 16.8: noise |
| A 3 ms turn in the fleet | 14.0 cores in one pair, 17.0 in the next |
| Fewer beats on an idle cluster | Still about 0.24 core a node: 850 wake-ups a second |

## From 8 cores to under 4

At that point I wrote that what was left was flat, and that a native loop would save an eighth. It was the wrong
conclusion from a true profile: with cold caches, every Python object and NumPy call on the path costs several times
what it does warm, and they are spread evenly. Each step has its own entry.

| Step | Entry | Cores of `calm.toml` cut to 15 s, three alternating runs |
| --- | --- | --- |
| Before | | 8.8, 8.1, 7.7 |
| Gateways' frames in C; fuller frames; two gateways a node | [native gateway](native-gateway.md) | 5.9, 5.7, 5.4 |
| Shards' rows in C; results held after the seal; a cheaper fleet | [shard cost](shard-cost.md), [holding results](holding-results.md), [drill](drill.md) | 4.1, 4.6, 3.8 |
| A shared tick; collection on a timer; cheaper fronts | [shard cost](shard-cost.md), [failover](failover.md) | 3.7, 3.9, 3.3 |

The first two rows alternated with each other, and so did the last two. A cheaper fleet helps the cluster's figure
too, since they share the memory system; how much was not separated. About 1.3 cores are now the kernel's TCP.

## The full storm with TLS

It collapsed after the node kill and never recovered: 64% of rounds short, 2.9 million violations. A quarter of the
load on the same cores a gateway was fine, so I starved a half-size run and logged why each worker hung up.

| Feeder | Change |
| --- | --- |
| A handshake cost the node 3.3 ms and the worker 4 | P-256: 0.45 and 0.9 |
| A gateway that had stalled for 0.7 s found no leader "lately", and sent all its workers away | It counts looks, with the links read in between, not seconds |
| Balancing moved hundreds of workers a second while thousands queued to get in | No moves while a crowd is joining |

| Storm with TLS cut to 50 s, alternating | p99, ms | Short rounds | Violations |
| --- | --- | --- | --- |
| Before the last two changes | 2,158, 2,151, 1,160 | 0, 33%, 0 | 6, 29, 0 |
| After | 2,062, 2,082, 1,061 | 0, 3%, 0 | 27, 47, 0 |

The violations were all of one kind, in one shard at one instant: overdue rounds that counted long-dead workers' seats
as owed. I first suspected the audit. But the instant was a hand-over. A new leader sealed overdue rounds after 120 ms,
whether or not starved gateways had made their claims. That rule had itself been a fix, for seals over a second late.
An overdue round now waits until half a second past its deadline ([later 0.35 s](simulator.md)), which serves both promises unless a gateway is slower still.

The fleet and the cluster together want about 26 of the machine's 32 virtual cores with TLS, so the result follows the
host: the third pair above ran on a quiet one.

## What the last fixes cost

The fixes for seats' labels and moving workers came after the speed work. Each series alternated with the baseline, on its own machine.

| Storm | p99, ms | Cores | Times Valkey |
| --- | --- | --- | --- |
| `8739cf2` | 925, 929, 924 | 4.0, 4.3, 3.8 | 5.3, 5.2, 5.3 |
| `ee29562` | 949, 926, 934 | 4.2, 3.9, 4.1 | 5.4, 5.7, 5.0 |
| `d81055c` | 940, 956, 932 | 4.3, 4.9, 4.1 | 5.3, 4.6, 5.4 |
| `49d6f7a` | 1,149, 935, 934 | 5.4, 4.1, 4.1 | 4.3, 5.0, 5.0 |

In the last two series the worst cores came when the machine waited longest for its host. Valkey needs one core and hardly notices, so the ratio falls then.
On a quiet host the margin over 5 is within Valkey's own spread, 21,000 to 24,600. [Offering a lost gateway's seats again](silent-or-unoffered.md)
explains about 5 ms of the p99.

| Alternating, cores | Older | Newer |
| --- | --- | --- |
| `calm`, `67be93e` and `d81055c` | 4.0, 3.7, 3.4 | 3.6, 3.5, 3.7 |
| `uneven`, the same | 5.0, 4.8, 4.8 | 5.1, 4.6, 4.9 |
| `calm`, `d81055c` and `49d6f7a` | 3.3, 3.3, 3.8 | 3.0, 3.7, 3.9 |

The last row was run because five of six runs at `49d6f7a` had just missed their bounds, and I suspected the gateways' new way of waiting.
In all six of its runs the nodes took 0.41 or 0.42 of the fleet's cores, so the change costs nothing that shows.
