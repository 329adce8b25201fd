# One node a round

## The problem

At cf1cad2 the relayed storm on three machines had a p99 of about 1,480 ms, against an ideal 870. A p99 of 950 allows 150 slow rounds of 15,000.
Every round had a third of its seats behind each node, so each of the two node faults delayed every shard for over a second.

## Method

Three nodes of 8 cores with TLS and `init`'s defaults, `--relay 400`, and the fleet on seven more machines. One leader's node went silent at 19.1 s and
came back at 27 s with its marks cleared, and another was frozen from 45 to 48 s. In runs 1 to 18 the silence was a stopped process, later killed. From
run 20 the machine was cut off and lost power. Each row is one run, in the order given, and each change includes those above it. Hosts drift, so a
difference under about 50 ms of p99 is not shown by one run. Relays took 4.6 to 5.3 cores, and about 6 with a tick of 16 ms.

| Run | Change | p50, p99, p99.9 ms | Failover ms | Node cores | Rounds over 1 s |
| --- | --- | --- | --- | --- | --- |
| 2 | cf1cad2 | 905, 1,481, 1,694 | 478 | 7.1 | 909 |
| 1 | [The new seats](facts-about-seats.md), with rounds still spread: the loser, b37fd4d | 906, 1,544, 2,194 | 586 | 7.8 | 1,135 |
| 3 | A round goes to one node, and readers to the leader's node (e0f9b19) | 904, 1,323, 1,604 | 363 | 7.1 | 772 |
| 4 | No import and no wait for the silent node in a takeover; queued starts open 0.4 s ahead; standbys spread | 901, 1,206, 1,587 | 320 | 7.2 | 322 |
| 5 | Inventories gather for 0.15 s, and entries are larger | 897, 1,072, 1,487 | 802 | 6.9 | 251 |
| 7 | Seals go out before the next entry, and chores wait after an election | 897, 1,007, 1,266 | 275 | 7.1 | 176 |
| 13 | A tick of 24 ms, from 32 | 888, 1,008, 1,254 | 298 | 7.3 | 175 |
| 14 | A round goes to as few of that node's gateways as will do | 876, 967, 1,201 | 242 | 6.7 | 76 |
| 15 | The same, traced | 877, 967, 1,196 | 307 | 6.5 | 92 |
| 20 | Real power loss, on 384bf41 | 890, 1,080, 1,332 | 395 | 7.7 | 364 |
| 21 | The same, on c3440eb | 895, 1,597, never | 1,082 | 7.7 | 501 |
| 22 | The same, with [providers](providers.md) | 890, 1,006, 1,243 | 303 | 7.5 | 177 |

None of these broke a promise. Run 6 was spoilt by a profiler. Run 19 was void: the copy of a node's folder had not been synced, so it did not survive
the power loss, and the later freeze left no majority.

Runs 14 and 15 came before priorities across shards and the new overload control. I did not alternate them with the later build, so I cannot say how much
of the loss since is that code, how much the real power loss, and how much the hosts. Calm seconds were slower too, which the power loss cannot explain.
That comparison is the first thing to do next. In run 21 the slow failover was followed by skipped starts, 0.25% of all. I did not trace it. A starved leader
now asks its followers for patience, which may be the cause.

### Was the later build slower?

Not by much: most of it was the hosts. A fixed Python loop took 3.4 to 8.4 ms on the machines of one cluster. These runs alternate builds on the same machines.

| Machines | Build | The lost node | p50, p99, p99.9 ms | Failover ms | Node cores |
| --- | --- | --- | --- | --- | --- |
| First set | e59f33a, with a profiler on one node for 8 s | Stopped, then killed | 886, 1,001, 1,279 | 299 | 6.5 |
| | cdd5577, from before providers | The same | 886, 983, 1,214 | 250 | 6.4 |
| Second set | 3adf065, with balancing, one port and the new live count | Lost power from 19 to 27 s | 899, 1,045, 1,366 | 390 | 7.4 |
| | cdd5577 | Lost power late, for 2 s | 891, 1,011, 1,163 | 276 | 7.3 |
| | 3adf065 | The same | 890, 997, 1,194 | 283 | 7.2 |
| | 3adf065 | The same | 891, 990, 1,192 | 240 | 7.6 |
| | cf1cad2 | Stopped, then killed | 904, 1,713, 2,100 | 579 | 7.3 |

None broke a promise. **The three runs that lost power late are not the storm.** My schedule of faults slipped by 8 to 11 s, so the node went after the flood, and
came back at once. They compare with each other only. I first read their few slow rounds at 19 s as a gain, and found the slip in the faults' timestamps.

On the second set, 3adf065 also ran `storm-votes` (929 and 1,474 ms, 8.2 cores, no violation) and `storm-machines` (951 and 2,643 ms, 9.5 cores). That one skipped 0.7% of its
starts, sealed 6 rounds up to 0.2 s too late while a node was frozen, and had 2 seals with seats unknown past their grace. On the first set, e59f33a had run it
in 912 and 1,251 ms on 7.9 cores, with no violation. The sets had like speeds, so this may be a real loss. I did not alternate those two.

## Options that lost

| Run | Option, on the build of run 7 | p50, p99 ms | Node cores | Why not |
| --- | --- | --- | --- | --- |
| 8 | Two gateways a node | 897, 1,001 | 5.7 | Cheapest, but it halves the headroom, and direct workers need four. |
| 9 | That, with a tick of 16 ms | 881, 1,066 | 6.6 | Two gateways are slow to absorb a switch. |
| 10 | Four gateways, with a tick of 16 ms | 892, 1,047 | 8.3 | A leader is 71% busy when calm, and cannot catch up. |
| 11 | One gateway, with a tick of 16 ms | 943, none | 5.5 | It collapsed: 13% of starts skipped, 77% complete, and 1,576 violations, whose kinds I did not keep. |
| 12 | Six shards, two gateways and a tick of 24 ms | 882, 1,115 | 7.6 | The gateways were the limit, not the leaders. |

Runs 8 and 10 together suggested run 14: keep four gateways to absorb a switch, but give each round to two, so that half as many describe it.

Taking a leader's snapshots a third as often might save 20 slow rounds. It triples the log, which two tests bound, so I dropped it untimed.

## Other loads

| Run | Load | p50, p99 ms | Node cores | Relay cores | Violations |
| --- | --- | --- | --- | --- | --- |
| 16 | `storm-machines`, `--relay 40` | 902, 1,864 | 8.1 | 10.9 | 0 |
| 17 | The same, traced | 912, 1,329 | 8.5 | 11.1 | 0 |
| 18 | `storm-votes`, `--relay 400` | 913, 1,082 | 8.1 | 5.3 | 0 |

With 1,000 relays the live count was unknown for 1.4 and 2.0% of the time, and in run 16 only 99.87% of rounds were complete. The trace shows two causes of slow rounds.
One connection that has sent no hello holds every grace for up to 1.8 s, and after a partition heals there is nearly always one. And when 100 relays
die, 4,000 workers' handshakes queue for 0.6 s. A home then needed nine tenths of its workers relayed, so it was lost just when it was needed. It now
needs three quarters, which has not been timed on this load.

## Where the time and the CPU go

A calm answer took about 62 ms more than its last result with a tick of 32 ms: 16 waiting for the tick, 7 in the relay and the network, 6 in the gateway,
20 to propose, commit and apply, 7 to reach the reader, and 6 of skew at the start. The limit of the hardware is about 0.7 core. The profile is flat: describing
rounds is 13% of a gateway, and deciding results 9 to 12% of a leader. Greeting a worker costs about 30 µs, so a lost node's 13,000 cost 0.4 CPU-seconds.

In run 15, 265 rounds took over 950 ms. About 120 were the two faults, and the rest came mostly from handing leadership back, snapshots on a leader, and full collections of garbage.

## Wrong guesses

- **That the election was the stall.** A new leader spent 89 to 141 ms importing a part of NumPy that nothing had yet used.
- **That joining the standby in advance was the main remedy.** I estimated 40 ms for it once inventories gathered, and did not build it.
- **That any node is a safe home.** With few machines behind it, losing one takes a large share of a round. A home now needs 16 relays. It is still
  likelier than a spread round to lose half of its seats when a third of the machines go at once, and no run has tested that with large machines.
