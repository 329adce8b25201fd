# A budget of packets for each node

## The problem

A relay wrote at every 24 ms tick, however few workers it had. With the storm's fleet on 1,000 machines, each of three nodes got 14,000 writes a second and
an acknowledgement for each of its own 6,000. The only network that was tried filled at about 45,000 packets, and a lost node or a tenth of the relays took it there.
On one 32-core host the same relays used 9.6 cores, beside 11.4 for the drill's fleet and 8.4 for the nodes. So it was full before any fault.

## The roofline

For one of three nodes, with 333 relays and 167,000 results a second.

| Packets in, a second | With 9,000 bytes each | With 1,500 |
| --- | --- | --- |
| Results, at 36 bytes, if every packet were full | 700 | 4,200 |
| Acknowledgements of 9 writes of tasks to each relay | 3,000 | 3,000 |
| Standby links | 1,100 | 1,100 |
| Other nodes and clients, estimated | 2,000 | 5,500 |
| Left of 15,000 for writes that are not full | 8,200 | 1,200 |

So the budget is within reach with large packets, and hardly with small ones, whatever the relays do.

A relay of 40 must read 211 frames a second from its workers and write 60. From two rates of looking, those take about 1.9 ms a second on a host where the whole relay took 7.2.

## Decisions

### Credit, and not a fixed interval

Each side of a link gains one write in each **spacing**, and can save three. A fleet with little to do thus answers as quickly as before, however many relays it has, and only steady traffic waits.
The spacing travels in the PULSE's unused count, so the protocol's number did not change, and older relays only ignore it.

I meant to let a result that can close its round skip the wait. But each round has six seats on every relay of its node, and 83 rounds close there each second. About 60 of a relay's
results a second come between their round's hold and its lull, so three ticks in four would have carried one. Such a result goes at once only while there is credit. In the storm on 1,000 relays that should cost 16 ms on average.

### Tasks that wait

A task's start counts from its arrival, so holding one for its link's turn would delay its round. The gateway takes the wait off `start_ms`, in place, in the encoded offer.
The other way was to give no seats to workers whose link has no credit. It would have tied fairness between workers to timing, and was not built.

The first test of it failed for another reason. The dispatcher keeps a stack that is not full until 25 ms before its start, so there was nothing left to take off. It now lets go a spacing earlier.

### No strict reply

I planned one reply for each of the relay's writes. But TCP delays an acknowledgement by only 40 ms, so a reply that comes 56 ms before the next write always draws a packet of its own.
Writing whenever there is credit is no worse, and sends tasks sooner. An empty pulse goes every second spacing, which makes a relay 50 ms slower to leave a frozen node.

### The relay replies

The other way round works. The gateway writes just after a tick and the relay just before the next, so a relay that answers then carries its acknowledgement. It does so from a spacing of 75 ms, where that adds no looks.
By their sockets' own counts, relays then sent 14.5 packets a second at a spacing of about 100 ms and 10.3 at 200, with the standby's 3.5. The budget had allowed 23.5 and 13.5.

A spacing of 200 ms also added 75 ms to the p50, and nearly doubled the frames to workers. So the saving was spent on time: 555 relays are spaced by 75 ms and not 100, and by 140 and not 200 while a tenth are down.

### Workers that have lost their relays

**No design that keeps promise 4 can hold the budget in the worst second.** Every way back must fit in 3 s, so a node's 1,667 such workers dial within 1.5 s. By my estimate their handshakes are 7,800 packets a second,
their heartbeats 4,000 meanwhile and 8,500 afterwards, and the other nodes 3,000. That is all of it before any relay writes. Slower heartbeats for idle workers would mend the mean, but need a new worker protocol.

Over its budget, a gateway gives them only the seats that would otherwise wait. Refusing them seats outright could starve a job that needs their tag. It saves at most a quarter of their packets, since the rest are heartbeats.

## What was measured

One run each on a 32-core host, with TLS, by `tools/count_packets.py scenarios/many-relays.toml`. A tenth of the relays are down for 5 s, with their parents, so 4,000 workers dial the nodes.
The 1,667 relays load each of three nodes as 5,000 would load each of nine. The host was full during that fault, and the first three runs broke some promise in it.

| Relays | Packet size | Build | Packets into a node: calm | While a tenth are down: mean, worst second |
| --- | --- | --- | --- | --- |
| 1,000 | 1,500 | The spacing alone | 20,900 | 32,900, 45,400 |
| 1,000 | 9,000 | With fewer pulses, and dials spread over 1.5 s | 10,700 | 16,300, 19,300 |
| 1,667 | 9,000 | And with no new seats for those workers, on two gateways | 12,400 | 21,000, 26,500 |
| 1,000 | 9,000 | With [the cheaper fleet](steady-fleet.md), and no promise broken | 10,200 | 16,900, 21,200 |

**The budget holds when calm, and not while a tenth of the relays stay down.** Direct workers cannot be slowed. A crash or an upgrade [no longer sends them](mending-relays.md). When a tenth were down for only 0.1 s, as then, the last run had a mean of 13,600 over 5 s, and 17,100 in the worst second.

The relays' cores, in the calm start of `storm-machines.toml --tls --relay 40`. Each is one run, on a different host of the same kind, where the fleet took 10.7 to 11.4.

| Build | Cores |
| --- | --- |
| Before | 9.6 |
| Tasks in flat tables, 13% by itself in a small run; the spacing; no new plan after each frame | 7.4 |
| Fewer pulses; no search for lost packets among a relay's own workers; huge pages in the drill, 3% by itself | 6.3 |

**The aim of a half was missed,** until [trays](trays.md). What is left is flat: 29% is the kernel's, and 41% is the interpreter's, over about 45 calls for each look.
With the cheaper fleet beside them they take 5.1 to 5.4, which still misses it. Workers' frames are now the largest part. Longer heartbeats behind a relay would cut them by a third, but a silent death would take 250 ms longer to find.

### The whole storm failed on one host

| `storm-machines.toml --tls --relay 40`, one run each | Violations | Starts skipped | p50 ms | Cores: nodes, relays | Fleet's lag, p99 ms |
| --- | --- | --- | --- | --- | --- |
| Before | 4,595 | 19% | 1,250 | 8.4, 9.5 | 245 |
| With the spacing, and relays that mend | 2,072 | 8% | 1,026 | 8.5, 7.4 | 127 |
| With one cheaper gateway a node, on a host that other tenants slowed | 99,681 | 18% | 1,381 | 5.5, 6.6 | 233 |
| With two | 2,321 | 11% | 1,055 | 6.5, 6.4 | 176 |

The fleet's lag voids all of these times. The third run's violations were nearly all late results that still had no outcome when the run ended in overload.
The last run tipped over twice: when 35% of the machines were cut off, and when the frozen relays thawed. Rounds then took up to 5.4 s. Neither happens [when the nodes have their own machines](large-runs.md#with-a-budget-of-packets).

One cause of the first is likely, from the code. A gateway holds every wait while half of its links lag and any of them delivers late, as behind a full network. The dead and the cut-off
machines are about half by then, and among hundreds of relays one is always late. A tenth of them must now be. That was not run at full size.
At a tenth of the size, with 200 relays, it broke no promise and skipped no start.

`frozen-site.toml` freezes two of five nodes with a third of the machines. At a fifth of its size, one run broke no promise. Rounds in flight took up to 1.4 s, or 4.1 s with a patience of 3 s.
Those that started from a second later took their usual time.
One run at full size, with both nodes frozen in the same moment, held every bound. Rounds in flight took up to 1.3 and 3.8 s, and the wide ones from a second later at most 1.03 s.

## The drill's fleet

It takes 11 cores, of which the kernel has a sixth. Reading tasks' fields in place and working out plain numbers in C gave 9%, side by side. A larger cache in glibc's allocator gave nothing.
Most of the rest is the worker's real protocol core and the memory that it touches. Its steady path is [now in C](steady-fleet.md).

## Shards and gateways

`tools/count_messages.py`, with one gateway a node. Each figure is a node's reports and updates a second.

| Load | 3 nodes | 14 | 24 |
| --- | --- | --- | --- |
| Periodic jobs | 197 | | 490 |
| Inputs that wait for their job's rate, when any queued input recalled every bystander | 185 | | 1,256 |
| The same, now that only a wait for slots does | | 306 | |

**Messages still grow 2.5 times from 3 nodes to 24,** against an aim of a quarter. All of that is bystanders' beats. A beat that lengthens with the cluster would flatten it, but the limit on a gateway's lag is only 0.35 s,
and the patience rests on that. Inputs that wait for slots still recall everyone, and nothing short of cells would change that.

| Measured again after bundles, one run each | Messages a node | CPU a result, µs, on a busy host |
| --- | --- | --- |
| Periodic jobs, 3 and 24 nodes | 187, 421 | 38, 49 |
| Inputs that wait for their rate, 3 and 24 | 197, 493 | 31, 33 |
| Inputs that wait for slots, 3 and 14 | 266, 2,398 | 49, none |

**At 14 nodes with scarce slots, every round that sealed in the two timed seconds did so at its deadline, nearly empty.** That was not traced. Each shard may be admitting rounds against the whole fleet's free slots.

The aim needs a beat of a second, which was [built later](bystanders.md#polls-and-cells). In the storm each round loses about three workers, so by my estimate ten rounds a second in each shard would wait on a bystander and recall them all.
The tool's calm count would improve, and a real cluster's would not.

## What only more machines can answer

On one host the fleet, the relays and the nodes share the cores, and every fault that costs the fleet a burst of work starves the nodes too. [The answers](large-runs.md#with-a-budget-of-packets) are with the runs. The question about packets of 1,500 bytes is still open.

0. Is it the crowded host that tips the storm over, or the nodes? Three 8-core nodes and five machines for the fleet are the fewest that can tell.
1. With the fleet on 100 machines, do three 8-core nodes keep every promise in `storm-machines.toml`? If not, the nodes are at fault, and one host can show why.
2. On 1,000, does a real network carry the 21,000 packets that a node gets at 1,500 bytes, and the 47,000 of the worst second?
3. `wide-fleet.toml` needs about 60 cores. Do nine 8-core nodes keep every promise in it, and their budget with 5,000 relays?
4. Does the build that will go to 1,000 machines keep every promise on three nodes of their own, in this storm and in `storm.toml`?
