# A lost node should delay one shard, briefly

## The problem

`storm.toml --tls --relay 400` had a p99 of [964 to 1,047 ms](after-a-lost-node.md), and the aim is 915. p99 allows 150 slower rounds.
`METER_LIGHT=1 python tools/storm/traced.py` follows every round without charging functions, so it hardly slows a leader. It showed:

| Cause | How it showed |
| --- | --- |
| The killed node held seats of two shards | A healthy shard's gateways adopted seats 424 times, and its results came 275 ms late. A node has about 33 relays, drawn at random. So in most runs one lacks some zone, and its rounds spill onto another node. |
| Commits waited behind descriptions | A term's first entry was empty or small, and took 38 to 64 ms to commit. |
| Rounds that had their quorums waited for a look | 105 and 138 ms, in two quarter-seconds of the lost shard. An entry had 16 looks, and entries were up to 110 ms apart. |
| Rounds that nobody had been sent waited too | Their tasks began 140 to 220 ms late. |
| Descriptions bred descriptions | Each lookup of returners had every gateway describe the round again. So did each loss in a round that workers had brought. |
| One gateway greeted most of a node | 6,126 workers after the freeze, where the others had 1,983 to 2,866. |

## What each change gained

Every run was on a virtual machine of 32 cores, with the fleet. Whole storms were too scarce to time each change from outside, so each has the figure that it bears on,
from **one trace on each side.** The first five were traced together, and so were the last three.

| Change | Figure | Before | After |
| --- | --- | --- | --- |
| Descriptions that come during a commit are read eight at a time, between turns of the loop | The commit of a term's first entry, ms | 38; 49; 53; 64 | 12; 16; 19; 19 |
| A wide round with plenty of candidates looks returners up only before it deals | Descriptions for that cause, in 1.4 s | At least 549 | At least 117 |
| A new session is told when each wide round may close | The lost shard's descriptions for losses, in 1.4 s | 676 | About 400 |
| Every wide round that has its quorum is looked at in the next entry | The lost shard's median wait from quorum to seal, ms | 138; 105 | 16; 15 |
| A gateway greets waiting crowds before it reads its sockets | | | No gain shown. Three quarters of the workers are greeted as they are read. |
| A wide round that nobody was sent is dealt in the next entry | By how much tasks began late, in rounds over 1,100 ms | 43 | 21 |
| Relays move until each node has the fleet's mix of zones | The least share of a zone on a node, where rounds need 18.75% | 19%, while they moved | 23%, and no healthy shard was seen to adopt seats |
| Each node's standbys are spread evenly | The freeze's rounds over 1,000 ms. The kill showed no gain: its busiest gateway greeted 1.02 times the mean before, and 1.06 after. | 18 | 11 |

## Together

| Build | Run | Violations | p50, ms | p99 | p99.9 | Failover | Nodes' cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7fef2f91 | Traced | Not audited | 865 | 1,073 | 1,421 | 200* | 4.9 |
| The first five changes | Traced, on that machine | Not audited | 865 | 977 | 1,245 | 159* | 5.0 |
| 7fef2f91 | Audited | 0 | 862 | 1,047 | 1,422 | 290 | 4.7 |
| All changes | Audited, on that machine | 0 | 861 | 974 | 1,350 | 239 | 4.4 |
| All changes | Traced, there too | Not audited | 865 | 979 | 1,264 | 200* | 5.0 |
| All changes, with the release's other new features | Audited twice, on a third machine | 0; 0 | 865; 859 | 1,019; 952 | 1,525; 1,261 | 237; 203 | 4.7; 4.1 |
| All changes, `storm-machines` | Audited, on the second machine | 0 | 905 | 1,174 | 1,307 | 202 | 5.4 |

\* The gap between commits, without the client's part.

The host withheld under 7 CPU-seconds from each. Two more traces, of all but the last change, had hosts that withheld 1,862 and 282. The first skipped over half of its starts, and the second had a p99 of 1,876 ms.
7fef2f91 has had 964 to 993 ms on other days, so **the gain is shown only in these two pairs:** the three audited runs, of 952 to 1,019 ms, overlap that range. `storm-machines` gained nothing, and counted 97.9% of its late work.

## What stands in the way

The last trace, by the rounds' answer times. Parts are means, in ms.

| Rounds that took | How many | Work | Tasks begin late | To the verdict | To the reader | When they started |
| --- | --- | --- | --- | --- | --- | --- |
| Under 915 | 13,983 | 810 | 9 | 21 | 18 | |
| 915 to 950 | 727 | 844 | 10 | 34 | 31 | All through, and 240 as the node came back |
| 950 to 1,000 | 178 | 847 | 11 | 55 | 46 | 50 at the kill, and 83 as the node came back |
| Over 1,000 | 112 | 909 | 19 | 92 | 75 | 96 at the kill, and 11 at the freeze |

- **915 ms is out of reach by mending faults alone.** A calm second has about five rounds over it, where p99 allows 2.5. A calm round must lose about 15 ms. Half a tick is 12 of its 50,
  and an entry begins 7 ms after its tick and takes 10 more. So a tick under 18 ms needs entries that overlap. [One of 16 ms](answer-time.md#the-tick) gained 10 ms, for half a core.
- **The kill is bound by CPU, the fleet's included.** In its first 0.6 s each gateway runs for 390 to 455 ms, and waits 65 to 130 more for a core. Half of that is 5,000 greetings and the closings before them, spread over a dozen small loops.
  Greeting on the standby in advance would remove about 9,000 of the 20,000. The rest are back from the partition.
- **A node that comes back can cost about as many rounds as its loss,** though each far less. In that trace entries took about 50 ms for 4 s, on two shards. An earlier one hardly showed it. Workers are added in the same seconds. **Its cause is not traced.** Without it, that run's p99 would have been about 970.
- **Failover** is 50 to 105 ms until a trial, 15 to 35 until the winner leads, and 40 to 60 until its first commit. The client adds about 40.
- **Cores.** None of this bears on a calm tick, which is [half of the replicas' cost](steady-replicas.md).
- **`storm-machines`** has a p50 of 905 ms, from the spacing of its links, and the work's own quorum has a p99 of 993.

## Not built

| Option | Estimate | Why not |
| --- | --- | --- |
| Half a tick for rounds that are already slow | 4 ms for those | The entry of the tick before is still in flight. |
| The leader applies its entry while a follower does | 1.5 ms | It would hold a state that nobody has confirmed. |
| Names that were told ahead are confirmed, and not told again | 15 ms of each takeover | About ten rounds in a storm. |
| Memory touched ahead | 10 ms at the kill: 4,400 faults of 2.2 µs | Too little. |
| A lower share of each zone | As much as moving relays | It would weaken every round, to spare a few. |

## Wrong guesses

- That a lost node's rounds were all of one shard, as [their homes](one-node-a-round.md) intend. Zones had undone that, which may be why runs of one build differ by 100 ms.
- That a new leader is short of CPU for its seals. It was short of looks: its seals took a fifth of its time.

## Against 0.8.0

Both storms with TLS, in turn on one machine for each of the two commits. "None" means that over 1% of the starts were skipped.

| | Violations | p99, ms | Nodes' cores | CPU-seconds that the host withheld |
| --- | --- | --- | --- | --- |
| `storm`, 0.8.0 | 0; 0; 0 | 1,721; 990; 1,050 | 6.0; 4.3; 5.0 | 398; 1; 19 |
| `storm`, 3996f547 | 0; 0; 0 | 976; 966; 971 | 4.6; 4.5; 4.6 | 1; 1; 2 |
| `storm-machines`, 0.8.0 | 162; 556; 389 | 2,221; none; none | 5.8; 5.7; 5.8 | 3; 1; 20 |
| `storm-machines`, 3996f547 | 0; 0; 0 | 1,163; 1,166; 1,175 | 5.1; 5.9; 5.5 | 1; 1; 2 |
| `storm`, 0.8.0 | 0; 0; 0 | 1,277; 1,038; none | 5.0; 4.6; 5.8 | 47; 1; 639 |
| `storm`, d8ce6d00 | 0; 0; 0 | 968; 942; 1,014 | 4.6; 4.1; 5.2 | 2; 0; 82 |
| `storm-machines`, 0.8.0 | 585; 173; 444 | None; 2,338; none | 5.8; 5.5; 5.6 | 2; 1; 49 |
| `storm-machines`, d8ce6d00 | 0; 0; 0 | 1,221; 1,174; 1,261 | 6.0; 5.7; 6.0 | 4; 179; 36 |

`storm-machines` was slower in the second set, on a busier host. The shorter hold and compression came between the two, and whether they cost anything there is not known.
Compression [turned out to be nearly always on](bursts-in-the-tail.md).
