# The figures of 0.2.0

These are all the runs behind the one-machine figures in [performance](../docs/performance.md). Most aims were missed.
With direct TLS, the storm is slower and costs more than on 0.1.0. Three of the seven drills of this version broke promises.

## One machine

### Method

Commit c199575 was timed against 0.1.0, which is commit 50255a9. The machine had 32 virtual cores of a shared AMD EPYC host, and ran nothing else.
It held the three nodes, the fleet, the relays and the auditors. Each commit ran its own drill, with its own fleet and audit.

Every drill was `tallyhouse drill scenarios/NAME.toml --tls`, with `--relay N` where a row says so. The runs took 22 minutes, in the order
of their numbers. None was repeated or left out. Times are in ms, and cores are CPU seconds a second.

The drill's bound on the fleet's lag is 50 ms at p99, and **only runs 3 and 4 held it**. In the others the nodes, the relays and the fleet took 24 to 30 of the
32 cores. Their answer times include the fleet's own delay, so they compare two commits on a crowded machine and say little about separate machines.

### The direct storm against 0.1.0

| Run | Commit | Violations | Complete | p50 | p99 | p99.9 | Failover | Node cores | Of which gateways, replicas | Fleet cores | Fleet lag | Memory, MB | Results a CPU-second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 50255a9 | 0 | 100% | 890 | 1,313 | 1,514 | 211 | 9.30 | 6.82, 2.29 | 16.7 | 155 | 5,048 | 53,000 |
| 2 | c199575 | 0 | 99.98% | 946 | 1,682 | 2,017 | 352 | 10.36 | 7.22, 2.92 | 16.8 | 175 | 5,715 | 47,700 |
| 6 | 50255a9 | 0 | 100% | 885 | 1,110 | 1,176 | 192 | 8.97 | 6.73, 2.05 | 16.7 | 127 | 4,925 | 55,000 |
| 7 | c199575 | 0 | 100% | 915 | 1,671 | 2,122 | 291 | 10.12 | 7.05, 2.87 | 16.1 | 137 | 5,800 | 48,800 |
| 10 | 50255a9 | 0 | 100% | 875 | 1,053 | 1,123 | 190 | 8.50 | 6.40, 1.92 | 15.9 | 91 | 4,953 | 58,100 |
| 11 | c199575 | 0 | 99.93% | 970 | 1,900 | 2,229 | 343 | 10.67 | 7.39, 3.05 | 16.8 | 269 | 5,997 | 46,300 |

By medians, this version's p99 is 52% longer and its nodes use 16% more CPU: 7% more in gateways and 43% more in replicas.
The two commits' ranges do not overlap for p50, p99, failover, cores or memory. The host held run 1's cores back for 88 s in all, against at most 13 s in any later turn.

All three runs of c199575 also missed three bounds that 0.1.0 held:

| Figure | Runs 2, 7 and 11 | Bound |
| --- | --- | --- |
| `overdue_ms_max` | 130, 319, 407 | 100 |
| `late_counted_share` | 96.3%, 96.1%, 95.7% | At least 98% |
| `live_unknown_share` | 1.9%, 1.5%, 1.7% | 0.1% |

These runs do not show the cause. One known cost is that a lost node's seats now stay [owed](facts-about-seats.md), where 0.1.0 could wrongly call the round complete.

### Relays, votes and machines

Each row is one run of c199575. "Never" means that over 1% of the rounds did not arrive, since a skipped start counts as one.

| Run | Scenario | Violations | Complete | p50 | p99 | p99.9 | Failover | Node cores | Relay cores | Fleet cores | Fleet lag | Memory, MB | Results a CPU-second: nodes; with relays |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | `storm`, `--relay 400` | 0 | 100% | 875 | 1,046 | 1,346 | 351 | 5.81 | 4.01 | 10.9 | 23 | 4,412 | 85,000; 50,300 |
| 4 | `storm-votes`, `--relay 400` | **7** | 100% | 900 | 1,115 | 1,773 | 418 | 6.70 | 4.01 | 12.6 | 29 | 4,619 | 73,700; 46,100 |
| 8 | `storm-machines`, `--relay 40` | **848** | 95.5% | 987 | Never | Never | 1,298 | 7.40 | 8.91 | 11.5 | 310 | 4,979 | 64,900; 29,500 |
| 12 | `storm-votes`, direct | **602** | 95.4% | 1,115 | Never | Never | 2,086 | 10.91 | | 18.8 | 307 | 6,316 | 44,100 |

| Violation | Promise | Run 4 | Run 8 | Run 12 |
| --- | --- | --- | --- | --- |
| A start was skipped though no node was starved or lost | 3 | 0 | 365 | 67 |
| A seal was more than a second late | 3 | 0 | 146 | 382 |
| Seats were unknown for longer than the grace | 4 | 7 | 337 | 153 |

No run lost a receipt, counted a result twice or gave a wrong result. Runs 8 and 12 skipped 451 and 386 starts in all, on a machine that was nearly full.
Load does not explain run 4 so readily, since its fleet kept up. The one example read from it is a round of the warm-up, which sealed with 8 unknown seats,
one of which had long had no worker. None of the violations was traced.

### Valkey

Valkey 9.1.0 had one primary with one I/O thread and two replicas, and synced to the primary's disk and one replica's before each reply. It ran on 16 of the cores, in
a network namespace of its own. Each row is three fresh clusters of 10 s each, with their counts and sums checked. Its CPU is that of its three servers.

| Run | Valkey's clients | Results a second, median | Results a CPU-second: least, median, most | Tallyhouse's nodes over that median | With relays' CPU |
| --- | --- | --- | --- | --- | --- |
| 13 | 16,000 connections, one result a request | 24,500 | 21,500, 22,700, 23,400 | 2.1 (runs 2, 7 and 11) | |
| 9 | Batches from machines of 40 workers | 151,000 | 99,500, 100,900, 111,400 | 0.64 (run 8) | 0.29 |
| 5 | Batches ten times as large, as from machines of 400 | 344,000 | 187,700, 194,300, 202,700 | 0.44 (run 3) | 0.26 |

Valkey had no TLS, heartbeats or faults, and with batches it handed out no tasks.

### Against the aims

| With TLS | Aim | Measured | Verdict |
| --- | --- | --- | --- |
| Storm, `--relay 400`: p99 | 930 ms | 1,046 ms | Missed |
| The same: failover | 150 ms | 351 ms | Missed |
| The same: the nodes' cores | 2.2 | 5.8, and 4.0 in relays | Missed |
| `storm-machines`, `--relay 40`: results a CPU-second | Twice batched Valkey | 0.64 times | Missed |
| A relay with 40 workers | 3% of a core | About 1%: 8.9 cores for 700 to 1,000 relays | Met, in a run that broke promises |
| Worker machines' CPU, with relays of 40 | No more than with direct TLS | 20.4 cores, against 16.1 to 16.8 in the direct storm | Missed. With relays of 400 it is 14.9 |
| `storm-votes` over `storm`, in the nodes' cores | 1.3 | 1.15 behind relays | Met. The direct ratio of 1.02 means little, since run 12 shed load |
| Storm, direct | 6.5 cores, p99 1,000 ms | 10.1 to 10.7 cores, 1,671 to 1,900 ms | Missed, and worse than 0.1.0 |
| No promise broken in these scenarios | 0 | 0 in `storm`, but not in `storm-votes` or `storm-machines` | Missed |

`starved.toml` and the aims without TLS were not timed here.
