# A thousand machines, and five times the storm

## The problem

The customer has up to 1,000 machines, and no fleet had run on more than 163. Ten times the storm had never run. All runs here had TLS and relays, on virtual machines
whose speeds differ by up to 2.6 times. The lost node was stopped at 19.1 s, and killed and restarted at 27 s. Each row is one run.

## The fleet on many machines

`storm-machines.toml --relay 40`, against three nodes of 8 cores. The cluster could have 1,000 machines in all, so 997 held the fleet's 1,000 relays.

| Build | The fleet's machines | p50, p99 ms | Complete | Skipped | Node cores | Relay cores | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| e59f33a | 7 | 912, 1,251 | 100% | 0 | 7.9 | 11 | 0 |
| 58a9200 | 100 | 938, 2,089 | 99.8% | 0 | 8.5 | 18 | 0 |
| 58a9200 | 997 | 2,388, none | 53% | 27% | 8.4 | 54 | 2,817 |
| The same, with a tick of 48 ms and pulses 100 ms apart | 997 | 1,105, none | 87% | 11% | 7.5 | 44 | 548 |

The 2,817 were 1,784 late seals, 926 skipped starts, 92 seals with seats unknown past their grace, and **15 with live workers' seats left out of the base**. In the one of those that
I read, a short round had 1,683 silent seats whose results took 5 s to get through. The last run had none of that kind. No run lost a receipt or counted one twice.

The nodes' cores did not grow with the fleet's width, and the fleet lagged by 4 ms, so I suspected the nodes' tunnels, which have one thread each. The last run was a test of that. With about half
the frames, a tunnel used 55% of its core in calm seconds, and a node's kernel counted about 43,000 segments a second in and 56,000 out, the tunnel's own included. So it was most likely full at the usual tick.

That run skipped nothing until 100 relays were killed at 38 s, and the violations that I read all came after that. Their 4,000 workers dialled the nodes, which adds about
28,000 packets a second each way. Segments rose by half, and skipping went on until about 59 s, though the relays were back at 43 s.

The slower tick was not kept: it adds over 100 ms to a calm answer there, and still breaks promises. What I would try next:

- Let a gateway with hundreds of relays ask each to report less often, except when it holds a result that a round is waiting for.
- Find why skipping outlasted the relays' return by 16 s.
- Run no grace while most of a gateway's links lag at once. The leader on the same node hears that gateway well, and so takes its word.

**Wrong guess: that 1,000 relays on seven machines stand for 1,000 machines.** The frames are the same, but the runs are not. Relays also cost five times the CPU when each has a machine
of its own, 5% of a core each, where the aim was 3%.

## More load

`storm-tenfold.toml --relay 400` at c6535da, on 12 nodes of 8 cores with `--replicas 3`, and 50 machines for the fleet.

| Scale | Shards | Results a second | p50, p99, p99.9 ms | Failover ms | Node cores | Outcome |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5 | 24 | 2.47 million | 897, 1,049, 1,310 | 564 | 41.4 | No violation, and every round complete |
| 1 | 36 | | | | | Overloaded from the start. The audit did not finish in the time that I gave it. |

At half scale cf1cad2 had 448 violations and a p99 of 2,599 ms, on 8 nodes. A result now costs 16.8 µs of the nodes' CPU, against 13 to 15 on three nodes.

At full scale the same cost needs 83 of the 96 cores, before the tunnels, and seven of the twelve machines were about half as fast as the rest. The first auditor's jobs sealed 90 to 220 of their 250 rounds in
each 5 s, some short, and the slowest took 2.5 to 5 s. Twelve such nodes need a result that is about half as costly. Twenty-four were not tried.

## With a budget of packets

These are of 0.4.0 as it was being built, and answer [these questions](packet-budget.md#what-only-more-machines-can-answer). Every node had 8 cores, and packets could have 60,000 bytes.
`tools/serve_drill.py` applied the faults, so the lost node was killed and its connections reset, which is kinder than the stop above. Each row is one run, and no run is left out.
A fixed loop took from 3.2 to 9.1 ms on the nodes' machines, and on one machine 3.7 and then 8.7. So rows differ by chance more than by build.

| Scenario | Nodes, the fleet's machines | Built at | p50, p99 ms | Skipped | Cores: nodes, relays | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `storm-machines` | 3, 5 | 4fc3978, metered | 943, 1,290 | 0 | 5.8, 5.6 | 0 |
| `storm-machines` | 3, 100 | "Strike nodes together", metered | 971, 1,430 | 0 | 6.0, 9.7 | 0 |
| `storm-machines` | 3, 5 | "Date a steady worker's frames" | 937, 1,240 | 0 | 5.5, 5.9 | 0 |
| `storm-machines` | 3, 497 | The same | 1,021, none | 16% | 5.6, 17.9 | **623** |
| `storm`, `--relay 400` | 3, 5 | The same | 890, 1,134 | 0 | 5.8, 3.1 | 0 |
| `wide-fleet`, 9 shards | 9, 8 | "Await a silent stranger", metered | 1,161, 6,428, of those sealed | About 30% | 31, not kept | **5,164** |
| `wide-fleet`, 18 shards | 9, 9 | "Deal a stack of unequal rounds" | 1,046, 1,670 | 0.2% | 28, 23 | **119** |

**Wrong guess: that the nodes tipped over at the cut and at the thaw.** With machines of their own they did not. The host had been [full of the fleet](steady-fleet.md).

### The tail

Rounds over 1,100 ms come in bursts: about 290 at the lost node, 140 at the cut, 85 when relays are killed, and 60 at the two freezes. A p99 of 1,100 allows 150.
The meter showed two needless waits. Both are fixed, but their gain is lost in the differences between machines.

| Wait | Cause | Now |
| --- | --- | --- |
| No grace ran for up to 2.4 s after the lost node | Hundreds of relays dial new standbys during the death wave, and some machine always dies before its hello. | A silent caller holds up a shard with little patience for one beat. |
| Graces ran 0.6 s behind while 4,000 workers dialled | A queue of handshakes was dated by when it had last been empty. | By its first caller. |

`late_counted_share` lies at its bound, from 0.977 to 0.982. At a tenth of the size, three quarters of what was not counted came from workers that never got an outcome, most of them in the death wave. The rest had lost their seats.

### On 497 machines

No more than 500 could be had. One node's machine was starved from the warm-up on: 6 to 7 of its 8 cores were busy or stolen, while all three nodes together used 5.6.
The cluster found it 2.5 and later 5.6 times slower, and took its shard away. No start was skipped until another node was killed, and the slow one was needed for every majority.
One shard then went through ten terms in 11 s, and the slow node won three of them. Starts were skipped for 18 s, and again for 6 s around the freeze. The three late seals that the audit printed all began in or just before those times.

The network does not look full. A node got 11,000 packets a second when calm and 24,000 at most, and no start was skipped while the relays were down, which is what broke the run on 997.
But this run cannot show that three healthy nodes would have kept every promise, and it was not repeated.

### On 5,000 relays

With one shard a node, a leader on a slow machine needs 0.75 to 0.9 of a core when calm. In each fault its steps reached 150 to 270 ms, it was deposed, and leaders changed for 5 to 10 s.
Two shards a node halved that load, and the build had gained too. The fleet lagged by 119 ms at p99, so the second run's times are rough.

104 of its violations were tasks that began early. The drill's fleet had read its clock before its sockets, which would cause just that, and is fixed.
The other 15, and one on 497 machines, were seats still `unknown` 2.2 to 2.5 s after a lone worker's death. In most that I read, its relay had just stalled. They were not traced.

## With polls and trays

One 32-core host left these questions, since its fleet, relays and nodes share its cores and it has no network.

1. Do nine nodes, whose leaders now only poll most gateways, keep every promise with 5,000 relays? It takes nine more machines for the fleet.
2. What does the storm cost on three 8-core machines of its own? Five hold the fleet.
3. Does every promise hold with the fleet on 100 machines? If so, does it on as near to 1,000 as can be had, when no node is starved?
4. The first run of `wide-fleet` had one violation. Does sparing overdue workers cure it?

Every node had 8 cores, and packets could have 60,000 bytes. Each row is one run, and no run is left out. Stolen time is what a machine's cores waited for their host, in all.

| Scenario | Nodes, the fleet's machines | Built at | p50, p99 ms | Skipped | Cores: nodes, relays | Stolen, s | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `storm-machines`, before trays | One host | 23e315f | 924, 1,326 | 0 | 5.3, 5.4 | Under 25 | 0 |
| `storm-machines` | One host | 3ed39f8 | 960, none | 1.6% | 5.8, 5.4 | 426 | **202** |
| The same | One host | 3ed39f8 | 944, 1,794 | 0.5% | 5.4, 5.1 | 471 | **37** |
| The same | One host | 3ed39f8 | 901, 1,108 | 0 | 4.9, 4.7 | 7 | 0 |
| `storm`, `--relay 400` | 3, 5 | 71f7f81 | 876, 1,071 | 0 | 3.8, 2.2 | 8, 165, 15 | 0 |
| `storm-machines` | 3, 100 | 71f7f81 | 965, 1,411 | 0 | 4.9, 8.4 | 12, 271, 76 | 0 |
| `storm-machines` | 3, 497 | 71f7f81 | 970, none | 1.3% | 4.9, 16.3 | 303, 29, 117 | **29** |
| `wide-fleet`, 18 shards | 9, 9 | "Test that a leader's own long steps" | 960, 1,259 | 0 | 23.9, 17.6 | Not read | **1** |
| The same | 9, 9 | 5ddf6c1 | 942, 1,279 | 0 | 25.0, 18.0 | 13 to 56 | 0 |

**Every run that skipped a start was starved by its host.** On one host the violations were skipped starts, but for two against promise 4 that I did not see. Those printed came after the cut and after the relays' thaw.
The earlier run with 166 violations did not recur on a quiet host, and is still untraced.

**Again no more than 500 machines could be had, and again one node was starved.** It was needed for every majority once another was killed. That failover took 1.8 s, 29 seals were over a second late, and 35 were short.
The three that the audit printed were in flight at the kill, and late by 1.04 to 1.10 s. So the second half of question 3 is still open.

**The one violation on 5,000 relays** was a seat still unknown 2.21 s after its worker's death, where 2.2 is allowed. The worker got its task 1.3 s after dying, since a spaced link brings verdicts late, and
[a wide round asks for no poll](bystanders.md#polls-and-cells) in its first 1.2 s. I had reckoned on 1.0 s. A gateway now gives a worker that has missed two beats only the seats that no other can take.
The next run had no violation, though one run cannot show that so rare a one is gone. Both missed the p99, and `late_counted_share`, with 0.975 and 0.9797 against 0.98.

### What keeps the p99 over 1,000 ms

In the quiet run on one host about 600 rounds took longer, and the bound allows 150: 234 at the lost node, 169 at the cut, 105 when relays were killed and 86 at the two freezes.
By the meter, a result takes 45 ms from its worker to its verdict when calm, of which the spacing is about 28. At the cut, tasks sent within about half a second of it have not been acknowledged.
Their seats seem to be dealt again 0.4 to 0.7 s late, and are then owed. Leaving them silent in a wide round that has its floor should remove that burst. It was not tried.
