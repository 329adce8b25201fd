# Figures from between 0.1.0 and 0.2.0

The manual listed these runs while 0.2.0 was being built. [Performance](../docs/performance.md) has the current figures, the
method and the machines. [The figures of 0.1.0](figures-0.1.0.md) are older still.

## The storm on one machine

The storm has 40,000 workers, 500 jobs and 495,000 results a second, through a death wave, pauses, a flood, a leader kill
and a frozen leader. Here the workers connect directly, without TLS. A modelled ideal coordinator's p99 is 870 ms.

These figures are from a build between 0.1.0 and 0.2.0. Three runs alternated with three of version 0.1.0. None broke a promise, and every round was complete.

| | That build | 0.1.0 | The scenario's bound |
| --- | --- | --- | --- |
| Answer p50, ms | 866, 867, 860 | 876, 861, 857 | 880 |
| Answer p99, ms | **1,049, 1,057, 977** | 1,003, 961, 938 | 1,000 |
| Answer p99.9, ms | 1,247, 1,260, 1,146 | 1,129, 1,121, 1,043 | 1,250 |
| Failover, ms | 226, 231, 223 | 279, 233, 209 | 300 |
| Cores, all nodes | **5.4, 5.7, 4.9** | 5.1, 4.7, 4.4 | 4.5 |
| The fleet's cores | 12.0, 12.5, 10.8 | 13.3, 12.8, 12.3 | |

Every run misses the bound on CPU, and two miss that on p99. In one, the live count was unknown for 2% of the time, against a bound of 0.1%.
All nodes together hold 3.4 GB, and one node's history grows by 1.8 MB a second. A receipt's p99 is just under 1 s, because it waits
to share a frame with the next tasks.

The slow rounds are those that are open when a node is killed or frozen. They wait for that node's workers, whose seats stay
[owed](../docs/seats.md) for their grace. Version 0.1.0 was quicker there, but could wrongly call such a round complete.

Valkey, the twenty-minute soak (`make soak`) and most other scenarios have not been timed on this version.
The journal has [their figures for 0.1.0](figures-0.1.0.md), and [the storm behind relays](relay.md) on one machine.

## Other paths

This is one run of `python tools/time_paths.py`. The command line's times include starting Python.

| Path (fan-out 10 unless given) | Python | HTTP | Command line |
| --- | --- | --- | --- |
| Starting the test cluster | 0.90 s |  |  |
| An idle node's CPU | 0.070 core |  |  |
| One round, async handler | 17.6 ms | 17.6 ms | 513.9 ms |
| One round, plain handler | 17.2 ms | 17.2 ms | 489.8 ms |
| One round, 1 MiB input | 42.5 ms | 55.0 ms | 599.7 ms |
| 1,000 inputs of 100 bytes, 8 at a time | 336/s | 332/s | 294/s |
| 1,000 inputs of 100 bytes, 64 at a time | 636/s | 726/s | 429/s |
| 32 inputs of 1 MiB, 8 at a time | 55/s | 61/s | 21/s |
| Tasks in one worker process, async handler | 6,372/s, 34 µs of CPU each |  |  |
| Tasks in one worker process, plain handler | 3,692/s, 101 µs of CPU each |  |  |
| Finished keys, after a driver's restart | 7,423/s |  |  |
| Reading one seal | 1.0 ms | 1.0 ms |  |
| Reading 1,000 seals | 24.4 ms | 22.3 ms | 492.6 ms |
| The same, each with 10 contributors | 323.1 ms | 817.3 ms | 888.9 ms |
| One round, fan-out 1,000 | 111.8 ms | 123.3 ms | 564.7 ms |
| Reading a list of 1,000 contributors | 5.6 ms | 8.7 ms | 432.9 ms |

## On separate machines

Each row is one run of [`tallyhouse drill`](../docs/contributing/drills.md#across-machines) with TLS on. Cores are those of the nodes'
or the relays' processes, without the tunnels. Violations cover the warm-up too; the other figures do not.
The journal has every run, and the causes of the misses, for [three machines](real-machines.md#the-storm-on-three-machines)
and for [larger clusters](scaling-out.md).

### The storm on three machines

This is `storm.toml` with `--relay 400`, on three nodes of 8 cores with `init`'s defaults. The fleet and its relays ran on seven other
machines, and lagged by at most 10 ms at p99. One leader's machine went silent and lost power during the flood, and another was later frozen for 3 s.

| | Violations | Complete | p50 ms | p99 ms | p99.9 ms | Failover ms | Node cores | Relay cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Best of three runs | 0 | 100% | 890 | 1,006 | 1,243 | 303 | 7.5 | 4.9 |
| Middle | 0 | 100% | 890 | 1,080 | 1,332 | 395 | 7.7 | 4.8 |
| Worst | 0 | 99.7% | 895 | 1,597 | none | 1,082 | 7.7 | 5.1 |
| The scenario's bound | 0 | 99.9% | 880 | 1,000 | 1,250 | 300 | 4.5 | |

All three runs miss the bounds on p50, p99, failover and CPU. The worst also skipped 0.25% of its starts after its slow failover, so it has no p99.9.

The slowest rounds are those of the shard that a silent node led, since each round has [one node](../docs/contributing/architecture.md#a-rounds-home) for its home.
They wait for the election, and for that node's relays to switch. More shards did not help, and cost more CPU.
With 1,000 relays of 40 workers (`storm-machines.toml`), p99 was 1,329 and 1,864 ms. [The journal](one-node-a-round.md) has every run.

**Without relays, this load collapses on these machines.** The workers' heartbeats alone filled the nodes' tunnels. In one try, the workers
had not all joined after 44 s. In another, 47% of the starts were skipped, 80% of the remaining rounds were short, and there were 384,823 violations,
nearly all of them results that got no outcome. No receipt was lost and nothing was counted twice.

### Capacity with direct workers

This table and the next were measured on version 0.1.0 or its forerunners, and have not been repeated.
The load is `calm.toml`, scaled and cut to 30 s, on nodes of 4 cores with `--replicas 3`. Each node
had two gateways and led one shard. The aim is CPU a result within 1.5 times that of three nodes.

| Nodes | Workers | Results a second | p50, p99 ms | Cores | CPU µs a result | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| **2,500 workers a node** | | | | | | |
| 3 | 7,500 | 94,000 | 860, 922 | 2.2 | 23 | 0 |
| 6 | 15,000 | 187,000 | 876, 942 | 5.8 | 31 | 0 |
| 12 | 30,000 | 374,000 | 892, 977 | 11.3 | 30 | 0 |
| 24 | 60,000 | 735,000 | 1,094, 5,805 | 26.5 | 36: missed | 2,681 |
| **3,333 workers a node** | | | | | | |
| 3 | 10,000 | 125,000 | 876, 938 | 2.9 | 23 | 0 |
| 6 | 20,000 | 249,000 | 896, 977 | 6.4 | 26 | 4 |
| 12 | 40,000 | 498,000 | 943, 1,248 | 13.0 | 26 | 95 |
| **One gateway a node, and replicas on the faster machines** | | | | | | |
| 24, 16 of them gateway-only | 50,000 | 623,000 | 881, 964 | 13.6 | 22 | 0 |
| 24, 12 of them gateway-only | 60,000 | 748,000 | 911, 1,060 | 17.0 | 23 | 502 |

The violations are of promises 3 and 4, on overloaded nodes. The default layout of 24 nodes was overloaded for most
of its run. The others were only in the warm-up, when all jobs start within 2 s, and completed every timed round on time.

### Direct workers under faults

| Run | Results a second | p50, p99 ms | Failover ms | Cores | Violations |
| --- | --- | --- | --- | --- | --- |
| `storm.toml`; 9 nodes of 8 cores, one losing power | 495,000 | 866, 936 | 322 | 14.0 | 0 |
| The same, a second run | 495,000 | 867, 944 | 342 | 14.5 | 0 |
| The same, on slower machines whose tunnels filled | 495,000 | 1,093, 5,061 | 602 | 20.5 | 4,206 |
| The storm at 0.25; 3 nodes of 4 cores, one losing power | 123,000 | 891, 1,008 | 114 | 3.4 | 0 |
| The storm at 0.2; 5 nodes of 4 cores in 3 sites 10 ms apart, a site of two cut off | 99,000 | 939, 1,129 | 506 | 6.8 | 0 |
| 8,000 workers; growing from 3 nodes of 4 cores to 6, and back | 100,000 | 901, 1,807 | | | 0 |
| `calm.toml` from 163 machines, 49 of them silent for 15 s; 24 nodes of 4 cores, 16 of them gateway-only | 498,000 | 868, 939 | | 13.3 | 0 |

The nine nodes had `--replicas 3` and four gateways each. Their two clean runs missed the scenario's
bounds on failover (300 ms), CPU (4.5 cores) and memory (9.1 GB against 5), and met the rest.

The storm's warm-up peaks at 69,000 packets a second or more on each of nine nodes. The slower machines' tunnels were full at 45,000 to
66,000, and that run's violations are all of promise 3. The last row's load broke promises 3 and 4 on three layouts with
a shard for each node: 12, 16 and 24 nodes.

`storm-tenfold.toml` has not been run, nor a fleet on more than 163 machines.
[Faults on separate machines](real-machines.md) covers power, partitions, disks and clocks.

## Layouts that were run

The first row below is behind relays. The others are for direct workers, and were measured on version 0.1.0 or its forerunners.

| Workers | Results a second | Nodes | `init` options | Basis |
| --- | --- | --- | --- | --- |
| 40,000 | 500,000 | 3 of 8 cores | none | [Measured](#the-storm-on-three-machines), with the loss of a node; peaks at 29,000 packets a second on a node |
| 10,000 | 125,000 | 3 of 4 cores | none | Measured, with the loss of a node |
| 30,000 | 375,000 | 12 of 4 cores | `--replicas 3` | Measured, without the loss of a node |
| 40,000 | 500,000 | 9 of 8 cores | `--replicas 3` | Measured, with the loss of a node; needs 72,000 packets a second each way for each node, and [breaks promise 3](#direct-workers-under-faults) on a network that fills first |
| 50,000 | 625,000 | 24 of 4 cores | `--replicas 3 --gateways 1`, and 16 nodes `--gateway-only` | Measured, without the loss of a node |
| 400,000 | 5,000,000 | 40 of 8 cores | `--replicas 3` | Extrapolated, and never run; needs 125,000 packets a second. It leaves out the cost of shards times gateways, so take it as a lower bound. |
