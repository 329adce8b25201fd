# The figures of 0.1.0

This was the performance page of the release, whose source is that of 49d6f7a. Its seat labels were cheaper than today's, and
sometimes wrong ([seats-as-state.md](seats-as-state.md)). Current figures are in [performance](../docs/performance.md).

## Method

Each run is `tallyhouse drill scenarios/NAME.toml --report OUT.json` with default settings, at commit `49d6f7a` unless
stated, on a 32-core AMD EPYC virtual machine with Python 3.11. The three nodes and the fleet share that machine, one disk
and loopback. [Drills](../docs/contributing/drills.md) defines each figure. The fleet takes about 11 cores, or 16 with TLS. The hosts have other
tenants, and one build's CPU figure differs by up to a factor of 2 with their load. Compare only runs that alternate.

## Full-size scenarios

Every run at this commit, with nothing else on the machine. None broke a promise, but those on a busy host missed bounds.
A scenario's work is fixed, so the fleet's cores show how slow the host was. The storms had a machine of their own.

| Scenario | p50 ms | p99 ms | Worst ms | Failover ms | Cores | The fleet's cores | Bounds missed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `storm` | 855 | **934** | 1,113 | 160 | 4.1 | 11.3 | |
| | 855 | **935** | 1,180 | 233 | 4.1 | 11.3 | |
| | 886 | 1,149 | 1,317 | 309 | 5.4 | 14.1 | Answer times, failover, cores (4.5), fleet lag |
| `calm` | 844 | 909 | 947 | | 3.0 | 7.1 | |
| | 848 | 913 | 963 | | 3.7 | 9.1 | |
| | 849 | 911 | 951 | | 3.9 | 9.6 | |
| | 860 | 923 | 973 | | 4.9 | 11.8 | Cores (4), fleet lag |
| | 945 | 1,515 | 1,795 | | 5.9 | 15.1 | Those, answer and receipt times, coverage |
| | 996 | 1,272 | 1,396 | | 6.7 | 17.9 | Those, answer and receipt times |
| `uneven` | 735 | 1,944 | 2,148 | 82 | 3.8 | 6.1 | |
| | 808 | 2,013 | 2,213 | 149 | 7.6 | 12.8 | p50, cores (5), fleet lag |
| | 823 | 2,028 | 2,277 | 186 | 7.6 | 13.1 | Those, and p99 |

The storm has 40,000 workers, 500 jobs and 495,000 results a second, through a death wave, pauses, a flood, a leader kill
and a frozen leader. A modelled ideal coordinator's p99 is 870 ms. The further goals of 915 ms, a failover of 150 ms and
2.5 cores are not met.

All nodes together hold 3.1 to 3.3 GB, and one node's history grows by 1.5 to 1.8 MB a second. On a quiet host a receipt's p99 is
under 1 s. It waits to share a frame with the next tasks.

![Answer time of every round through the storm](storm-0.1.0.png)

The plot is one storm of an earlier build: `--rounds FILE`, then `tools/plot_answers.py`.

## Against the baseline and Valkey

The three storms above alternated with the first working build's, and Valkey ran after each. The host was busy for the first
pair, and for the baseline's second run.

| In order | `49d6f7a` | `baseline` (`d292592`) |
| --- | --- | --- |
| Answer p99, ms | 1,149, 935, 934 | Collapsed, collapsed, 1,558 |
| Cores, all nodes | 5.4, 4.1, 4.1 | 9.3, 8.6, 9.1 |
| Results a CPU-second | 92,400, 120,200, 119,800 | 15,000, 50,100, 54,300 |
| Valkey's, just after | 21,700, 24,200, 23,800 | 21,000, 22,900, 22,800 |
| **Times Valkey** (the goal is 5) | **4.26, 4.97, 5.04** | 0.7, 2.2, 2.4 |
| Violations of a promise | 0, 0, 0 | 6.7 million, 1.2 million, 2 |

Valkey 9.1 tallied one result a request in Lua, from 16,000 connections, with one thread and two replicas, synced
before the reply. It tracks no liveness, and ran for 8 s with the rest of the machine idle.

## TLS, payloads and shapes

One run each at `67be93e` or before, on a slower machine. None broke a promise. These are rates that have run, not ceilings.

| Load | Scenario | Results a second | p99 ms | Cores | Bounds missed |
| --- | --- | --- | --- | --- | --- |
| Numbers | `storm` | 494,000 | 942 | 5.3 | Cores |
| Numbers, with TLS | `storm --tls` | 492,000 | 1,215 | 10.6 | Answer times, failover (431 ms), cores, memory, fleet lag |
| A third of the fleet redials at once, with TLS | `reconnect-flood --tls` | 496,000 | 1,394 | 10.1 | p99, fleet lag |
| Every node restarted in turn | `rolling-restart` | 498,000 | 931 | 6.1 | |
| 8 KiB vectors, and 256 KiB inputs, through a leader kill | `heavy` | 10,500 | 914 | 4.2 | |
| Fan-out 20,000, all at once, beside small jobs | `giants` | 162,000 | 434 | 4.0 | |
| 50 ms rounds, 1,200 seals a second, five replicas | `quick-rounds` | 6,000 | 48 | 18.6 | None here, but its 60 ms often is |

`uneven`, above, carries 254,000 results a second of numbers, 16-byte votes and 1.5 to 2 KB values.

**TLS about doubles the CPU**, since gateways then read and write each socket from Python. With it, the fleet and
the cluster nearly fill one machine, and the fleet's own lag is in the answer times. [Scaling](../docs/scaling.md) has TLS on separate machines.

[Overload](../docs/contributing/overload.md) has the figures for a cluster that gets less CPU than its load needs.

## Twenty minutes

`make soak`: the full load with churn and 20 node faults. It audited 604 million contributions. No promise broke, and every
round was complete and inside its deadline. Answer times were not flat: from the tenth minute the whole machine slowed, the fleet
included, and it had partly recovered by the end. [The journal](soak.md#the-soak-at-49d6f7a) has the evidence.

| Quarter | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Answer p99, ms | 916 | 915 | 1,260 | 1,075 |
| Memory, MB | 3,237 | 3,376 | 3,382 | 3,465 |
| Descriptors | 41,769 | 41,764 | 41,755 | 41,764 |

The first quarter includes the start. A replica that restarts is up to 120 MB larger for some minutes.

## Other paths

One run of `python tools/time_paths.py`, at `67be93e` or before, on the slower machine. The command line's times include starting Python.
The goals are 15 ms for one round and 0.1 core for an idle node.

| Path (fan-out 10 unless given) | Python | HTTP | Command line |
| --- | --- | --- | --- |
| Starting the test cluster | 1.41 s |  |  |
| An idle node's CPU (at `3bdad91`) | 0.053 core |  |  |
| One round, async handler | 18.2 ms | 14.6 ms | 631.6 ms |
| One round, plain handler | 12.0 ms | 18.0 ms | 693.2 ms |
| One round, 1 MiB input | 44.1 ms | 51.0 ms | 722.1 ms |
| 1,000 inputs of 100 bytes, 8 at a time | 383/s | 415/s | 302/s |
| 1,000 inputs of 100 bytes, 64 at a time | 397/s | 878/s | 364/s |
| 32 inputs of 1 MiB, 8 at a time | 47/s | 68/s | 19/s |
| Tasks in one worker process, async handler | 7,799/s, 25 µs of CPU each |  |  |
| Tasks in one worker process, plain handler | 3,996/s, 118 µs of CPU each |  |  |
| Finished keys, after a driver's restart | 883/s |  |  |
| Reading one seal | 1.6 ms | 1.1 ms |  |
| Reading 1,000 seals | 25.9 ms | 18.5 ms | 450.5 ms |
| The same, each with 10 contributors | 438.5 ms | 994.7 ms | 926.8 ms |
| One round, fan-out 1,000 | 116.7 ms | 110.9 ms | 503.9 ms |
| Reading a list of 1,000 contributors | 3.6 ms | 6.5 ms | 525.2 ms |
