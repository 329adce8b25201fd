# The second after a node is lost

## The problem

In `storm.toml --tls --relay 400`, p99 is [956 to 1,060 ms](times-as-columns.md#the-storm-audited), around its bound of 1,000. It allows 150 slower rounds, and the kill alone makes about 125.
Every run here was on a virtual machine of 32 cores, with the fleet, which uses 26 to 31 of them for the half second after the kill.

A round is dealt to its leader's own node, so all the seats of a lost shard's hundred rounds move at once, from one gateway each to four. Their workers are greeted within 0.5 s.
The new leader then needs as long again to catch up, with entries that take 90 to 260 ms to commit. The other shards had about 25 rounds over 1,000 ms, and this one about 100.

## What the profile showed

| In the 1.5 s after the kill | Measured | Why |
| --- | --- | --- |
| Descriptions that the new leader hears | Over 3,000, for about 100 rounds. Hearing those that come during one commit takes 20 to 80 ms. | A round that workers have brought has no terms on its new gateway, so it may always close soon. In a death wave each gateway describes it at every loss, up to ten times a second. That cause is first by far. |
| A look that seals | 1.3 to 2.1 ms where seats wait, against 0.73 when calm | It labels the seats up to three times, and searches for up to 24,000 returners among the round's answerers. |
| Looks in an entry | Nearly always 32, the least allowed, however long they take | Every round is in doubt, and so is due a look. |
| Gateways' CPU, in the first second | Greeting 19%, describing 12%, closing returners' old connections 6%, decrypting 5% | |

## The trials

One run each of the storm's first 22 s, unaudited and under a light meter. All have the first change, which merges the returners once for all rounds and searches for the smaller column. It was not timed alone: the old search was 4% of the replicas' CPU then.
**Single runs of one build differ by as much as most of these rows do.**

| Trial | The lost shard's rounds over 1,000 and 1,100 ms | The other shards' over 1,000 | The new leader's longest commit, ms | Verdict |
| --- | --- | --- | --- | --- |
| The merged returners only | 101, 83 | 25 | 263 | Kept |
| Brought seats gather for 0.35 s, not 0.15, and a crowd ends after 70 ms, not 15 | 103, 76 | 34 | 139 | Dropped. The descriptions only came later. |
| A step greets 400 workers, or 7,000 a second, not 700 and 15,000 | 78, 65 | 68 | 112 | Dropped. It was meant to spare the other shards. |
| The longer gathering, and an entry looks at 12 rounds or for 15 ms, not 32 or 25 | 63, 34 | 44 | 63 | A milder form is kept |

The product has the merged returners, and these:

- Where over 20 wide rounds may soon close, a gateway gathers their losses for longer in proportion, up to four times (`News._search_near`). A loss that is told later only keeps its seat in the base.
- `ENTRY_LOOKS` is 16, not 32, and `ENTRY_CLOSINGS` 12, not 24.

**What each gains by itself is not known.** One short run with each alone had a starved host, which withheld 177 CPU-seconds from the two. The lost shard had 107 and 147 rounds over 1,000 ms.
With the longer gathering its leader heard about 2,500 descriptions, and without it about 3,600.

Whole storms, audited, in turn on one machine. None broke a promise or skipped a start.

| | p50, ms | p99 | p99.9 | Failover | Nodes' cores | CPU-seconds that the host withheld |
| --- | --- | --- | --- | --- | --- | --- |
| 0f3504bc | 866; 866; 863 | 1,074; 983; 1,042 | 1,594; 1,359; 1,437 | 374; 360; 253 | 5.0; 4.7; 4.7 | 32; 6; 12 |
| With the three changes | 860; 860; 865 | 965; 967; 964 | 1,356; 1,285; 1,211 | 179; 194; 221 | 4.2; 4.2; 4.6 | 7; 1; 8 |

The ranges of p99, p99.9 and failover do not overlap. But **part of that gain is the host's:** the changes cannot have saved half a core over a whole minute, and the old build has had 956 elsewhere. The aims of 915 ms, 3 cores and 150 ms are still missed.

## Against 0.8.0

Both storms, with 0.8.0 and 25e60266 in turn on one machine.

| | Violations | p99, ms | Failover, ms | Nodes' cores | CPU-seconds that the host withheld |
| --- | --- | --- | --- | --- | --- |
| `storm`, 0.8.0 | 0; 0; 0 | 1,069; 1,001; 994 | 367; 435; 272 | 4.7; 4.8; 4.3 | 11; 14; 2 |
| `storm`, 25e60266 | 0; 0; 0 | 964; 980; 993 | 238; 263; 247 | 4.4; 4.9; 4.4 | 4; 32; 1 |
| `storm-machines`, 0.8.0 | 159; 474; 42 | skipped; skipped; 1,674 | 207; 304; 205 | 5.7; 6.0; 5.3 | 12; 57; 1 |
| `storm-machines`, 25e60266 | 0; 0; 1,410 | 1,172; 1,139; skipped | 192; 201; 771 | 5.5; 4.9; 5.8 | 3; 0; 937 |

In the last run the host withheld 937 CPU-seconds in about two minutes, and the fleet itself lagged by 96 ms. It skipped 1,290 starts, sealed 98 rounds late and left seats unknown too long in 22. So the nodes still have no room to spare.

## The late work that `storm-machines` does not count

One audited run of 0f3504bc broke no promise, had a p99 of 1,184 ms, and counted 98.1% of its late work. The other 55,500 results:

| Results | Outcome | When they were sent |
| --- | --- | --- |
| 38,400 | Refused, as another worker had answered the seat | 15,900 as the node was killed and the partition healed, 15,700 as relays were killed, and 4,700 as relays froze |
| 16,700 | None | 16,300 in the last two seconds of the death wave, with the flood. Their workers presumably died while they waited for a round. |
| 480 | The job had closed | At the end |

So no result was found to be mishandled. The share falls when stranded seats are dealt again, which rounds do to close sooner. In that scenario the work's own quorum had a p99 of 993 ms, by `timeline.py`, so its bound of 1,000 leaves the coordinator almost nothing.

## Wrong guesses

- That the new leader's descriptions came from adopting seats crowd by crowd. Those are the first 700 or so, while it still has time.
- That the other shards suffer most. They did under the whole meter, with 93 rounds over 1,030 ms, but the meter itself slows a saturated leader.

## The plan

[Items 2, 4 and 5 have since been worked on.](one-shard-a-fault.md)

1. **Measure what fewer looks cost** a leader with thousands of rounds, in `many-slow-rounds.toml` and `tools/slow_judges.py`. The three changes have no test of their own.
2. **Tell a new session when each wide round may close,** beside `Update.start`. About half of the brought rounds are still far from it, and would need no description for a loss. It may replace the longer gathering.
3. **The violation of promise 4 whose text was not kept** did not recur in these seven audited runs. Keep every run's text until it does.
4. Let a round that has its quorum close with one labelling. Seats that wait make it introduce returners first, and label twice more. This can change a label, so it needs the simulator.
5. A planned hand-back stops a shard for 96 to 117 ms, twice in a storm. The new leader's first entry begins 33 ms after it leads, and takes 45 to 58 ms more.
6. Bitmaps' `pack` and `unpack` are 4% of the replicas' CPU after the kill, and checking identities is 3% of the gateways'. Both could be native.
7. While a restarted node replays its log, the other nodes' rounds take about 15 ms longer for 3 s, which puts 87 over 915 ms. That matters only once p99 is under 950.
