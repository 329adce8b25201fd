# What 0.9.1 gained, and what keeps the storm from 915 ms

Everything here ran with TLS on a virtual machine of 32 cores that also held the fleet. [Where the time goes](where-the-time-goes.md) has separate machines.

## Against the aims

0.9.0 and 93925d4c ran in turn. The host withheld 54, 6 and 11 CPU-seconds from 0.9.0's `storm`, and 12 at most from any other run. No run broke a promise or skipped a start.

| | p50, ms | p99 | p99.9 | Failover | Cores | Late work counted |
| --- | --- | --- | --- | --- | --- | --- |
| `storm`, 0.9.0 | 866; 864; 867 | 1,026; 985; 1,014 | 1,476; 1,353; 1,286 | 352; 298; 350 | 5.2; 4.9; 5.2 | 0.994; 0.994; 0.993 |
| `storm`, 0.9.1 | 857; 856; 858 | 946; 945; 951 | 1,297; 1,220; 1,215 | 225; 317; 229 | 4.8; 4.7; 4.8 | 0.994 in each |
| **The aim** | | 915 | | 150 | 3 | |
| `storm-machines`, 0.9.0 | 898; 895; 899 | 1,210; 1,182; 1,174 | 1,686; 1,311; 1,324 | 301; 270; 209 | 6.0; 5.8; 6.1 | 0.978; 0.972; 0.969 |
| `storm-machines`, 0.9.1 | 891; 889; 892 | 1,133; 1,130; 1,169 | 1,397; 1,334; 1,310 | 248; 321; 218 | 5.8; 5.7; 5.9 | 0.978; 0.980; 0.971 |
| **The aim** | | 1,000 | | | | 0.98 |

**Every aim is missed, but that `storm-machines` break no promise.** The ranges of p50 and p99 do not overlap. But 0.9.0 had the busier host in each pair of `storm`, and has had 962 to 975 ms on another day. The pair with the quietest hosts differs by 40 ms.
A fourth run of 0.9.1, with the marks below, had 974 ms and a failover of 399.

The nodes took 104,000 to 106,000 results for each CPU-second. Batched Valkey took 200,000 to 225,000, on another such machine within the hour.

| Each node held to two cores | Host withheld, CPU-s | p99, ms | Starts skipped | Late seals | Seals with seats unknown too long |
| --- | --- | --- | --- | --- | --- |
| `storm`, 0.9.1 | Under 1 | 1,074 | 0 | 0 | 0 |
| `storm-machines`, 0.9.1 | Up to 27 | None | 962 | Not kept. It had 723 violations in all. | 164 |
| The same, on a host about half as quick | 347 | None | 5,845 | 9 | 236 |
| 0.9.0, there | 172 | None | 8,034 | 394 | 320 |

So two cores carry `storm`, and not `storm-machines`.

## The storm's table

One run of each build under `tools/storm/marks.py`, on different machines whose hosts withheld 0.2% at most. The work alone takes 809 ms at p50 and 870 at p99, by `tools/storm/floor.py`.
Five hops and a sync [would add about 2 ms](ticks-and-zones.md#a-tick-stage-by-stage), so the limit is about 811 and 872. The storm takes 1.06 and 1.09 to 1.12 times that.

| Phase, in ms from the round's start | 0.9.0, typical: half, 90%, last | Its slowest 1% | 0.9.1, typical | Its slowest 1% |
| --- | --- | --- | --- | --- |
| Tasks out, by relay | 11, 13, 15 | 12, 14, 16 | 13, 16, 18 | 16, 20, 22 |
| Work, by relay | 781, 825, 835 | 905, 955, 966 | 786, 826, 835 | 883, 934, 953 |
| Results sent, by seat | 421, 726, 837 | 417, 744, 969 | 421, 720, 836 | 417, 738, 954 |
| Results in, by seat | 485, 748, 845 | 755, 861, 989 | 487, 741, 844 | 775, 887, 970 |
| Committed | 857 | 1,035 | 856 | 1,028 |
| At its reader | 865 | 1,070 | 859 | 1,050 |

| Mean ms | Work for the quorum | Tasks begin late | Held | To the verdict | News of lost seats | Commit | To the reader |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.9.0, all rounds | 814 | 8 | 3 | 22 | 3 | 11 | 9 |
| 0.9.1 | 812 | 9 | 3 | 22 | 2 | 11 | 3 |
| 0.9.0, the slowest 1% | 893 | 8 | 4 | 114 | 18 | 39 | 47 |
| 0.9.1 | 846 | 14 | 5 | 138 | 28 | 47 | 28 |

The commit's mark is the leader's applying, which a reader [no longer waits for](seals-ahead.md). The host was 29% in programs, 8% in the kernel, 0.2% waiting for its disk and 63% idle. A leader had an entry in flight for 45% of the time, and was syncing for 9%.
**The last were last because of a fault:** 102 of the slowest 150 began in the two seconds around the killed node, and 27 at the frozen one.

## What each change gained

Whole storms were too scarce to time each apart, so each entry has the figure that it bears on. Two show in the table above.

| Change | By itself |
| --- | --- |
| [Seals ahead of the state](seals-ahead.md) | 3 ms at half the load. It is probably the 6 ms that the way to the reader lost. |
| [Dead returners stay silent](dead-returners.md) | Half as many slow rounds after a kill, in a counted storm. It is probably the 47 ms that the slowest rounds' work lost. |
| [Crowds as columns](crowds-as-columns.md) | A quarter of a gateway's CPU in that second, and 7% when calm. The slowest rounds' way to the verdict shows no gain. |
| [A control among holds](bug-3420-far-workers.md) | Over 100 ms for workers that are 60 ms away, and nothing here. |
| [Bug 3301](bug-3301-a-full-leader-shed-nothing.md), [3302](bug-3302-too-many-slow-rounds.md), [3300](bug-3300-a-full-audit-log.md) and [3305](bug-3305-idle-readers.md) | They bear only on loads past the storm's. |

## What it cost the interfaces

One job, with instant judges, on eight cores, in turn. Every answer was checked.

| | 0.9.0 | 0.9.1 |
| --- | --- | --- |
| One round of three seats, p50 in ms | 15.4; 14.7; 15.0 | 16.4; 15.9; 15.6 |
| Over HTTP | 15.7; 14.0; 15.9 | 17.0; 15.1; 17.0 |
| From the command line | 507; 478; 497 | 536; 520; 519 |
| One round of 200 seats | 26.2; 22.7; 25.0 | 23.9; 22.5; 25.4 |
| Small rounds a second | 6,329; 7,722; 7,680 | 7,880; 7,773; 7,476 |
| Over HTTP | 5,876; 8,029; 7,342 | 8,251; 7,551; 7,536 |
| From the command line | 4,010; 5,844; 5,669 | 5,701; 6,037; 5,157 |
| Inputs of 64 KiB | 744; 945; 899 | 964; 919; 795 |
| Inputs of 1 MB | 70; 95; 87 | 102; 93; 81 |
| Means of 1 MB vectors | 35; 40; 37 | 36; 38; 34 |

**A lone round was 1 ms slower in every pair.** So was the command line by as large a share, though nearly all of its time is Python's start, which did not change.
Side by side on a slower host, with the cores swapped, twelve medians averaged 23.8 ms before and 23.3 after. So it may be the host's, and a cost of up to 1 ms is not ruled out.

## What failed: a tick of 16 ms

It [once gained 10 ms](answer-time.md#the-tick). This time it was 0.9.0 with `TICK_S` and `PACE_S` set to 0.016, in turn with 0.9.0. The host starved the first pair, which is left out.

| Tick | Host withheld, CPU-s | p50, ms | p99 | Nodes' cores | Relays' |
| --- | --- | --- | --- | --- | --- |
| 24 ms | 56; 9 | 869; 865 | 1,012; 979 | 5.3; 5.0 | 2.5; 2.3 |
| 16 ms | 156; 114 | 876; 865 | 1,057; 1,017 | 6.5; 6.1 | 4.1; 4.0 |

The hosts differ, so this does not show that it is slower. But it costs a core or more, and a result's way to its verdict was 20 and 25 ms against 22 and 23. An entry takes 10 ms to commit, so there is little room in such a tick. It stays at 24.

## What stands in the way

- **The calm path.** p99 is at best [p50 plus 63 ms](answer-time.md#the-floor), which is 920 with no fault at all. Of the 47 ms that a calm round adds, 12 are half a tick, and about 25 are Python in five processes.
- **The killed node.** It made 116 to 128 of each run's slowest 300 rounds. About half are of the shards that it did not lead, whose gateways are greeting its workers.
- **Failover and hand-backs** need [a new protocol](seals-ahead.md#what-was-looked-at-and-left).
- **CPU.** Three separate profiles, of [gateways](crowds-as-columns.md#what-stands-in-the-way), [leaders](dead-returners.md#the-leaders-cpu) and [replicas](seals-ahead.md#what-was-looked-at-and-left), were flat. With a thirtieth of the storm's results, and all of its rounds, the nodes took 3.1 cores on a host where the whole calm load took 6.7.
  So about half is for having ticks and rounds at all. Only whole steps in C would halve it.
- **`storm-machines`.** Killed relays make half of its slowest rounds, and their workers' [handshakes cannot be made much cheaper](crowds-as-columns.md#what-a-handshake-spends).
