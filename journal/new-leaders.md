# A new leader's first second

## The problem

The storm's failover took 260 to 330 ms, where an idle cluster's takes 90. About 90 of the 150 rounds that may be slower than p99 belonged to
a new leader: after the kill, after the freeze, and after each planned hand-back too. Its entries took 80 to 100 ms for nearly two seconds.

`tools/storm/takeovers.py` shows each election in a run under the meter. From the whole storm with TLS and relays, on a quiet 32-core
virtual machine, in ms from the old leader's last commit:

| | A follower stands | It has won | It leads | Its first entry begins | Entries of the next 0.6 s, to make |
| --- | --- | --- | --- | --- | --- |
| Killed | 57 | 63 | 70 | 117 | 17 to 55 |
| Frozen, two shards | 72, 74 | 79, 79 | 85, 87 | 129, 161 | 12 to 46 |

**I expected the election to be the slow part, and it is not.** Its floor is 68 ms of silence, or the 35 to 65 ms in which the kernel closes a dead
process's sockets, and then three syncs. Much of the rest was the new leader's own CPU. A sampling profile of its first second, on five busy cores:

| Work | Share |
| --- | --- |
| Looks that sealed nothing and dealt nothing | 33% |
| Hearing gateways' descriptions | 13% |
| Deciding and settling results | 7% |
| Seals, once marks were ready. Before that they were the largest part of each long step. | 6% |

## What each change gained

| Change | Why | By itself |
| --- | --- | --- |
| Every replica marks workers' names as they are logged, in a native table | A new leader's first seals hashed 13,000 names or more | Seals had taken 18 to 43 ms of each long step. A calm leader also takes 2, 2.5 and 4% less.* |
| A leader logs only the names that are news | Gateways tell a new leader every name again | Not timed alone. Filtering is 1.5% of that second. |
| Up to 24 rounds that may close go out of turn, the oldest first | Rounds with their quorum waited 100 to 200 ms for a look | In a test, the last of 200 rounds seals in the first entry, not the second |
| Other looks get 4 ms while results or first reports wait, for 0.1 s | They had 25 ms of every entry | In that test, a new leader listens again after 32 looks, not 125 |
| No timed looks during a takeover, or at reserved seats. In doubt, a result brings a look only near the quorum. | Each found what the last had | With the two above, and before the rule for reserved seats, 33% fell to 24% (one run each, under unequal floods) |
| Returning workers are sorted once | Each round searches for all of them among its answerers. On slow nodes with a wide fleet, looks took 100 ms of a step. | 758 to 150 µs a round, for 13,000 |
| Zones of answered seats are found by arrays | It looped over every result | 375 to 138 µs for 2,000 results, and 15 µs more for a handful |
| A returning follower's entries are read with one call for each segment | After each record the log's thread waited for the interpreter. The leader's own writes waited 60 to 115 ms behind it, just when a commit needs them. | 4 MB beside a busy loop: 90, 102 and 105 ms to 9, 10 and 15 |
| A follower answers again a trial that it refused a moment too soon, and probes again if it woke late | Either cost 60 to 90 ms | Rare: it is in none of the quiet traces above |
| A front tries a new leader at once, and a term's first entries are 6 ms apart | They waited 10 and 24 ms | Not timed alone |
| Queued periodic rounds open together, within a quarter of their head start | The first in an entry runs cold | A calm leader takes 4, 7 and 8% less.* An election may now take 0.3 s, not 0.4, before it delays a start. |
| `Stats` uses integers in place of `Fraction` | | 2.8% of the replicas' loops to 2.0%, with the same bytes on 20,000 generated rounds |

\* The host's speed drifted by 30%, but in one run of `tools/storm/light.py` the three leaders agree within 1%. So a change was undone on one shard alone,
and the shards took turns over three runs.

## Together

The storm's faults packed into 32 s, with TLS and relays of 400, under the meter and unaudited. The freeze takes two shards' leaders. It is **one run each**,
and the second build also has other work on gateways and history. Its host was the busier.

| | Failover of the frozen shards, ms | Of the killed one | Slow entries in each one's first 1.5 s | p99, ms | Replicas' cores |
| --- | --- | --- | --- | --- | --- |
| Before | 163, 277 | 158 | 14, 13, 14 | 1,302 | 3.23 |
| After | 125, 135 | 223 | 5, 5, 13 | 1,120 | 3.01 |

Those counts include a term's first three entries. So a freeze is mended sooner, and the kill, which comes with a flood, is not: its leader still makes entries
of 600 to 850 KB in 50 ms each. An earlier comparison of three runs each, without the changes to looks, showed nothing, as five of them had a starved host:
p99 was 1,625, 1,155 and 1,713 ms before, and 1,456, 1,280 and 1,455 after.

With each node held to two cores (`tools/storm/held.py`), one audited run of the whole storm broke no promise. It skipped 27 starts, where 0.3.0 under the
light fleet skipped 130 to 215. Its p99 was 1,346 ms and its failover 625, on 4.3 cores.

A minute of the full calm load, with the nodes and the light fleet on five cores, had no election and no trial. Two more, while the shared host's load average was over 100,
skipped starts and had 7 and over 20 changes of leader. `storm-small.toml` without its faults takes 0.88 core, as 0.3.0 does beside it.

## Why the replicas' CPU did not halve

A calm tick costs a shard 12.8 ms: 8.7 on the leader and 2.1 on each follower. The leader's seals are 1.3 ms, calls 0.9, deciding 0.85, reports 0.7,
opening 0.7, applying 0.6, and sending 0.8. Nothing else is over 0.5. The interpreter has 55% of the samples, and the kernel 18%. The floor is still the
[0.4 core](bounded-steps.md#the-roofline) that results take in C. What was weighed or tried:

| Idea | Finding |
| --- | --- |
| One array pass to find the rounds that may close | Settling and all looks that seal nothing are 6% when calm. Not built. |
| A short path for steady appends | All of consensus's Python is 7%. Not built. |
| Huge pages for the heap, in case cold code is the cost of nested page walks | 3 to 4%, with 75% of the heap collapsed. Not worth the stalls. |
| Reused log files | Nine writers of 80 KB: 276 and 304 µs each to append, 229 and 264 to overwrite. The ninth decile fell from 6 ms to 2. It needs stale records told from torn ones. Not built. |
| Spacing out the removal of segments, or smaller pieces of a snapshot | Neither changed another file's syncs. |
| Rests between a snapshot's pieces of wide rounds | A leader's snapshot adds only 3 to 9 ms to its entries, for 0.3 s, unless it is saturated. With rests one took up to 6 s on a starved host. Dropped. |
| Sending each entry at once to only a bare majority | By the profile, about 9%. Every commit would wait for one follower's every pause. Not built. |
| No entry for results that can close no round | Nine ticks in ten of the storm seal something. It might save a quarter of the replicas' CPU in `storm-small.toml`. Not built. |

## Overload

A window of open seats was proposed in place of the start rate. Traces of `tools/goodput.py`'s load on two cores do not call for it.
At two to five times capacity, four runs of five had no round open for over 2.8 s, against a bound of 3, and the fifth had none over 3.0.
Their leaders sealed 222,000 to 301,000 results a second, but for that fifth, which fell to about 160,000.

**The late seals are late on their way to the reader.** The tool counted 212 at 600 jobs, and 530 and 800 at 1,200. A starved front or leader misses its beats,
so hundreds of long polls and submits are cancelled and moved: up to 3,600 polls in 3 s. Seals then took 2 to 4 s to arrive, against 0.2 s otherwise.
No rule of admission bears on that. Calls must move in batches, or not at all while every node is slow.

| Jobs, on a busy host, one run each | 100 | 200 | 300 | 600 | 1,200 | 1,200 |
| --- | --- | --- | --- | --- | --- | --- |
| Thousands of results a second that reached readers on time | 91 | 182 | 258 | 306 | 130 | 138 |

One run of `starved.toml` on a quiet host had 172 late seals, the first as every node began to starve. Two live counts lacked a tenth of the workers while one
gateway stopped for 1.3 s at a time. Neither was traced. It broke no other promise, and held its bounds.
