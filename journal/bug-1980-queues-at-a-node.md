# Bug 1980: a queue at a node made live workers silent

**Found by** the storm [on many machines](where-the-time-goes.md), with each node held to 180 Mbit/s, and with one node 82% busy. Some of those rounds were `complete`.

**Reproduced** on four cores, with 3,000 workers behind 200 relays, in a network namespace whose loopback has a token bucket for each node's port.
Every few seconds some were cut to between 1% and 80% of their traffic, for up to 2.5 s. In 45 s, 92 seals left live workers out of their bases.

## Causes

| What happened | Why the old rule missed it |
| --- | --- |
| A queue drops packets, and TCP stalls a few links for 0.2 s or more while the rest are only a little late. | It wanted half of the relays to lag. |
| Nothing gets through, and then each link comes back in its own time. | It wanted late bytes, since dead machines send none. It ended once half were back. |
| The gateway is lost while its relays lag. The busy node's log shows it cut off for 3 s. | Only running seats got a lost gateway's 3 s, and the hold on the clock ended with the session. |

## The rule

**A relay's silence counts only while its gateway's other links show that the way in is clear.** Every report of a relay has the time when it was sent.
So the gateway knows how long the network held it, up to the last read that did not find it. A stall of the gateway or of a relay adds nothing to that, and a dead machine sends nothing to measure.
`gateway/presence/congestion.py` has the two signs. A seat that is still awaited behind a relay when its gateway is lost gets that gateway's 3 s.

| Weighed | Why not |
| --- | --- |
| A lower share of lagging relays | A death wave and a cut of 35% of the machines look the same. |
| Counting relays that lag and come back | The first come back just as a patience of 0.2 s ends, and a stalled process of relays counts too. |
| The kernel's count of resends | The gateway's own go to dead machines too, and a proxy hides them. |
| A later date on each lagging link | Each change of a date describes that relay's rounds again, when the node has least to spare. |

**Wrong guesses.** Any two relays that died together first passed for total silence, since nothing had been heard in the millisecond since they lagged. It is now counted from when they were due, and lingers only after 0.42 s.
The wait in the network was first counted up to the last read that had bytes, which on a quiet gateway hid it.

## The questions for many machines

One host has no distance, and its relays, fleet and nodes share cores. Three nodes and six fleet machines, of 8 cores each, were asked these. They are virtual machines whose speeds differ twofold.

1. With each node held to 180 Mbit/s, does the whole storm still leave a live worker's seat out of a base?
2. On a real network that is not full, does a gateway take itself to be congested?
3. What makes commits several times slower for the first 2 s of a load? [Bug 1981](bug-1981-first-seconds.md) has that answer.

| Run, one each | Live workers left out of a base | Other violations |
| --- | --- | --- |
| The narrowed loopback | 0, where it was 92 | 15 seals with seats `unknown` too long, and 6 live counts |
| The same, with the rule as it stands | **7** | 41 seals with seats `unknown` too long |
| Another seed, with the replicas' ports narrowed too | 0 | 59 skipped starts, 6 late seals, and 67 that kept dead workers too long |
| `storm-machines`, 180 Mbit/s | 0, where it was 33 on other machines | 2,180 skipped starts, 81 late seals, and 6 with seats `unknown` too long |
| `storm-machines`, no limit, three runs | 0 | 31 and 76 skipped starts. In the other, two nodes were frozen at once by mistake: 152 skips and 759 late seals. |
| `storm`, relays of 400 | 0 | None, with a p99 of 1,560 ms |
| Both storms on one host of 32 cores | 0 | None. The p99 was 976 ms for `storm`, and 1,536 for `storm-machines`, whose host withheld 106 s. |

With no limit, gateways were congested only for some tenths of a second, when a cut healed or a node or relays thawed. The skips began on a node that led two shards or was the slowest, when none was congested.
The first row ran the first form of the rule. In the runs on many machines, the total silence of two relays was still enough.

## What is left

- **A queue on the way out can still do it.** Of those 7, the three that the audit printed were `complete`, while only the nodes' sending was cut to 60% and relays on the host stalled. It is not traced.
  Acknowledgements and pulses wait in that queue, so relays' writes may stall, or relays switch, before any frame is late. A relay could report how late its pulses come.
- **The audit is told of no full network.** So it finds dead workers' seats `unknown` past the patience there.
- A gateway with one relay cannot tell a queue from that relay's own stall, nor one with two a total stall from their deaths. Workers with no relay have [their own rule](bug-131-deaf-gateways-and-splits.md), which a patience under 3 s does not get for light loss.
- If all of a gateway's three or more relays die at once, their seats wait 3 s. While a tenth of them have 50 ms of jitter, a dead one's wait until its link is closed, after 10 s.
- When every node heard nothing for 2.5 s, the live count left out live workers, in 6 samples where it had been 19.

**Tests.** `tests/seats/test_queued_relays.py`. What is left for workers with no relay: `tests/known/test_1980_direct_workers_behind_a_queue.py`.
