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
