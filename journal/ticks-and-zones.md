# The tick's length, and rounds that stay at home

This describes commit 88e5298f, which was [held back](held-back.md).

## The problem

Three runs of `storm.toml --tls --relay 400` gave a p99 of 938, 991 and 996 ms, against a goal of 915.
[The floor](answer-time.md#the-floor) says that p99 is at best p50 plus 63 ms, and p50 was 860. Nobody knew why runs differed by 50 ms.

## A tick, stage by stage

`tools/storm/ticks.py` gives the median time at which each stage ends, in ms from the tick, on the calm load under the meter.

| Tick | Relays look | Gateway has read | Has reported | Entry is made | Synced | Applied | Reader has it |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 24, on 16 cores | -1.9 | 1.8 | 2.8 | 8.0 | 11.9 | 14.2 | about 16 |
| 16, on 32 cores | -0.8 | 1.6 | 2.8 | 7.6 | 9.8 | 10.1 | about 13.5 |

No stage stands out. Five hops and a sync would take about 2 ms on this hardware, and the rest is Python in five processes.
Tasks begin 7 to 8 ms late. Each of three clocks on their way errs on the late side by its shortest trip, the relay's by 1.5 ms, and the drill's fleet reads every 3 ms.

## Options for the calm path

One run each, metered. The first two are 20 s of calm on 16 cores. The others are the first 8 s of whole storms on 32, with the whole storm's cores.

| Option | p50 | p99 | Metered cores |
| --- | --- | --- | --- |
| A tick of 24 ms | 857 | 918 | 3.0 |
| The same, with polls | 865 | 925 | 3.5 |
| 32 ms, with polls | 865 | 912 | 4.3 |
| 16 ms | 847 | 904 | 4.9 |

**Polls** are in the commit "Try polls for slow rounds, and other ticks, as patches". Only slow rounds set p99. So when one was about to close, the leader asked its gateways
to ask their relays for results at once, and logged them between ticks if they were enough. On paper that gained 11 ms for 0.17 core.
But a tick's own entry ends 14 ms after it, so at 24 ms a poll's entry ran into the next tick's, and twelve polls were sent for each round that they closed.
At 32 ms they do narrow the tail, to p50 plus 47 ms. But that storm's p99 was 1,050, and they take a new message in two protocols.

**A tick that follows the load was built, and dropped.** It is the commit "Shorten the tick of a heavy shard that keeps up", which "Drop the short tick" replaces.
A shard took 16 ms if each entry would carry 2,000 results, and its reports came within 8 ms. These are whole storms, once each, back to back on a quiet host, with the changes below.

| | p50 | p99 | p99.9 | Failover | Node cores | Relay cores | The fleet's cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Following the load, audited | 854 | 955 | 1,197 | 217 | 4.57 | 2.42 | 3.81 |
| **Always 24 ms, audited** | 856 | 934 | 1,158 | 134 | 3.35 | 1.90 | 3.20 |
| Following the load, metered | 854 | 932 | 1,122 | | 4.4 | | |

Neither audited run broke a promise, and the second held every bound. The fleet's CPU suggests that the first had a host slower by a fifth, which would leave about half a core as the short tick's cost.
In these runs one stall also ended short ticks. They gave a p50 of 844 until the kill. But a node that led two shards mostly fell back, and that is when the slow rounds come.
**The goal was not met.** Two audited runs with short ticks, on a host that withheld 179 and 73 s of CPU, had 192 and 1 violations.

Relays also stopped leaving 2 ms unused before each tick, and round an offer's age instead of cutting it. Neither was timed alone.

## Why runs differed

p99 is the 150th slowest of 15,000 rounds. In the two quietest traced storms, 176 and 244 rounds around the kill took over 915 ms, and p99 was 951 and 1,050.
**Over half of them belonged to the two healthy shards**, which [homes](../docs/contributing/architecture.md#a-rounds-home) were meant to spare.

They were not at home. Each relay's workers are in one zone, and a node has about 33 relays, drawn by chance. About two nodes in three then have under three quarters of their share of some zone.
Their rounds are [widened](bug-138-zones-left-out.md) to a gateway of another node. In one trace that was every round of two shards, and in the next most rounds of all three.
Whether the killed node was among them was luck.

| Option | |
| --- | --- |
| Ask less of a home's zones | A job would sample one zone thinly for ever |
| Have a gateway favour its scarce zones | Their workers get up to twice the tasks, and one machine an eighth of a round |
| Take fewer seats from the other node | Even 4% in doubt hold a round for about 150 ms |
| **Move relays until each node has its share of each zone** | A few moves after each upheaval, and nothing on a round's path |

The catalog's leader has the counts already, and names one move a second for each zone. In the next trace every round before the kill was on its leader's node alone.
A node's two gateways are not evened out, since a relay cannot choose between them. So most rounds use both.

## The kill

| Change | What was wrong |
| --- | --- |
| A waiting crowd is greeted before the sockets are read | Results that had been read lay unreported for the 25 to 40 ms of the greetings |
| Greetings do not count in the time that earns a step more of them | On a slow host each long step made the next longer, up to 2,100 workers and 150 ms |
| A ticking relay lets joining workers wait for its next look | In the flood it looked every 2 ms, though its gateway reads once a tick |
| A routine snapshot waits 3 s after any replica is lost | The flood fills the log, so a healthy leader began one within half a second of the kill in three of six traces |

Quiet hosts were too scarce to time any of these alone. With the zones, and with gateways reading a switch in fewer passes, the kill's rounds over 915 ms fell from 176 to 108 in one pair of traces.

## What is left

- The drill runs eleven relays in a process. In the flood those ran 100 to 160 ms late, which held up healthy shards' results, and put the switch at 141 to 254 ms though the gateways had closed by 53.
  Alone, a process takes the same flood with one gap of 60 ms. The difference was not traced.
- While a node refills, relays are moved without regard to zones. For some 10 s rounds are widened again, and a second fault then delays a healthy shard.
- Failover is 54 ms of silence, 10 to 20 of election, and 30 to 60 until the first entry commits.

## Wrong guesses

- **That the spread came from the host, or from uneven standbys.** Nobody had looked at where rounds were dealt.
- **That a leader's snapshot is always slow.** It held up 76 rounds once, on a slow machine. On the others it added none that could be seen.
- **That a relay's cost for a returning worker could be cut much.** It is 130 µs, and half of that is the kernel's.
