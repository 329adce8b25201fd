# What twenty minutes found

`make soak` runs the full load for 20 minutes, with 20 node faults whose periods shift against each other.
The storm had just passed three times in a row, so I expected a formality.

| Run | Violations | p99 by quarter, ms | Worst, ms | Replicas' memory by quarter, MB |
| --- | --- | --- | --- | --- |
| `3bbb60d` | 189, of promises 4 and 6 | 1,257, 1,069, 921, 933 | 2,354 | 2,474, 2,704, 2,801, 2,909 |
| `bba037a` | 0 | 933, 933, 937, 938 | 1,205 | 2,225, 2,413, 2,482, 2,543 |

Each audited 604 million contributions. The first had 26 of the machine's cores, and the second all 32.

## A gateway that fell behind stayed behind

The violations came in two bursts, each a few seconds after a node returned. In both, one gateway was at 90% of a
core or more, and its live workers were sealed as silent. The same faults on a quieter machine broke nothing in six runs.
So I stopped and continued one gateway every 6 ms, to give it half a core, and added one stall of 0.4 s.

| Guess | Change | Violations at half a core | p99, ms |
| --- | --- | --- | --- |
| | None | 207 | 1,796 |
| Every round is slow then, and each owed seat costs a HURRY frame | One hurry covers all of a worker's started tasks | 372, 223 | 1,721, 1,555 |
| None: I logged each slow step | A report is due 80 ms after the last, whatever the tick | 0 | 1,112 |

The first guess was true and did not matter enough: it took frames out from 1.61 to 1.50 a worker-second. The log showed
steps with thousands of results and no report. Between two steps the gateway read an update that named the next tick, so
at each step the tick was still ahead. A gateway slower than a tick never reported, and the leader gave it up. The tests
of ticks all had a gateway that kept up.

**Still broken:** at 35% of a core, which is less than its load needs, there were 339 violations of promises 4 and 6.
Its steps took up to 0.9 s, and leaders gave it up. A gateway does not shed workers when it is starved.

## One gateway had twice its sibling's workers

Workers were kept even over nodes only. A restarted gateway got half of the new connections and nothing else, so the
saturated one had 13,700 workers beside 6,700. A gateway now sends its excess back to its own node, where the kernel
deals them again. That is slow, since half come back: 21 s after a restart the split was 9,000 to 4,600, against
10,100 to 3,500 without it. Moving faster would cost more seats, and a port for each gateway would change every profile.

## Memory

Replicas grew in steps, at faults, and were level between them. In a storm, `malloc_trim` gave back 15 to 80 MB from each,
in 5 to 30 ms, so it now runs once a minute. That lowered the level by a tenth, but not the slope: replicas still
gained 2.5% in the last quarter, about 1.4 MB a minute each. The first quarter includes the start.

To see what grew, every shard replica logged its allocators' figures and its containers' sizes each 10 s, through a whole
soak at `7961fae` on 24 cores. These are means of the nine processes, in MB unless they are counts.

| Quarter | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Resident | 221 | 242 | 248 | 248 |
| In use from `malloc` | 106 | 111 | 112 | 112 |
| SQLite's part of that | 10 | 10 | 10 | 10 |
| In use by Python's small objects | 42 | 52 | 51 | 50 |
| Names held, thousands | 56 | 109 | 100 | 99 |
| Resident in threads' arenas, from the third minute | 32 | 35 | 37 | 39 |
| The snapshot's file, from the seventh minute | | 11.3 | 12.1 | 12.7 |

Nothing leaks: what is in use is level from the second quarter. Three things moved the resident size.

- **Names** made half of the first step. They are kept in two generations of 300 s, so their number is a sawtooth that first
  peaks at 600 s. A live worker's name was in both. It now leaves the older when it is retold, which took the second
  quarter's 109,000 to 83,000, and the last's 99,000 to 74,000.
- **Snapshots** made the creep. `zstandard.compress` returns bytes that keep room for the whole input: a 43-byte result
  occupied 771 kB. So an 11 MB snapshot held 65 MB of pieces, its thread's arena grew from 33 MB to 66 or 98, and
  more and more of that was touched. `malloc_trim` does not return the top of such an arena. Pieces are now compressed
  one at a time, as the encoder reaches them, and all threads share one arena.
- **A restart** leaves a hole of up to 140 MB in the main heap, probably from replaying the log. The process is up to 120 MB
  larger until its first trim, and later buffers wander over the hole. That moves a quarter by a few percent either way, and is not fixed.

A second soak had the changes to names and pieces, and a different allocator setting on each shard. So all three met the
same faults, with three processes each. It had no violation.

| Setting | Resident by quarter, MB | Cores: leader, follower | p99, worst, ms | Kept |
| --- | --- | --- | --- | --- |
| As before | 220, 238, 238, 244 | 0.267, 0.104 | 917, 1,136 | |
| Map blocks from 4 MiB, not 16 | 213, 231, 247, 228 | 0.271, 0.103 | 916, 1,154 | No: it drew the largest holes at restarts, and did not help with them |
| One arena | 212, 222, 224, 222 | 0.274, 0.103 | 914, 1,023 | Yes |

The leader's extra 2.6% did not repeat. In two runs of `calm.toml`, with one arena on another shard each time, it took
0.283 cores beside 0.284 and 0.281, then 0.304 beside 0.306 and 0.304. Shards with equal settings differed by up to 20 MB in
the first soak, so the last row is one sample, and not a proof.

I also wrote one real snapshot eight times in an idle process of 146 MB. Its CPU time was too noisy to rank these.

| Change | After a snapshot, MB | After a trim, MB | Page faults a snapshot |
| --- | --- | --- | --- |
| None | 178 | 159 | 5,400 |
| Copy each piece to its exact size | 180 | 174 | 1,600 |
| One arena | 161 | 147 | 7,900 |
| One piece at a time | 170 | 159 | 1,700 |
| That, and map from 4 MiB | 159 | 150 | 4,200 |
| That, and trim from 8 MiB free, not 32 | 159 | 147 | 4,200 |
| That, and one arena | 170 | 147 | 2,800 |

The wrong guesses were SQLite's cache (full after 15 s), mapped files (11 to 16 MB throughout), cycles that keep an old
leader or state alive (none in the first six minutes), and that compressing one piece at a time would be enough.

**Still rising at the end:** the snapshot's file, by about 0.13 MB a minute, probably because churn makes seats compress
worse. It cannot much exceed the 65 MB of seats in it. Closed jobs also stay until they are deleted: 83 more a shard
here, of at most 20,000. No run was longer than 20 minutes.

## The soak at 49d6f7a

No violation in 604 million contributions, but it was not flat. For ten minutes each minute's p99 was 911 to 928 ms. Then it rose
to 1,315 ms in the fifteenth, and fell to 973 by the last.

| Minute | 1 | 10 | 11 | 15 | 18 | 20 |
| --- | --- | --- | --- | --- | --- | --- |
| p99, ms | 911 | 912 | 989 | 1,315 | 940 | 973 |
| Gateways' cores | 1.98 | 2.07 | 3.03 | 3.98 | 2.68 | 2.81 |
| Replicas' cores | 1.22 | 1.46 | 2.34 | 3.16 | 1.97 | 2.05 |
| Fronts' cores | 0.12 | 0.12 | 0.18 | 0.23 | 0.15 | 0.15 |
| The fleet's worst lag, ms | 45 | 36 | 526 | 961 | 396 | 451 |

I put it down to the host. Every kind of process grew and shrank by about the same factor, and the fleet lagged with them. New clusters
started just afterwards were as slow, and then one run of `uneven.toml` took half the CPU of the one before, in both the fleet and the
nodes. The soak of the section above kept its p99. But the host's load was not recorded, and this soak was not repeated.

Replicas' memory by quarter was 2,111, 2,252, 2,248 and 2,338 MB. About half of the last step is one replica that held 250 to 330 MB
after a restart, which fits the hole described above. The rest may be the slow rise that is noted there.

## One seat in 30 million

One of three full storms with TLS had a single violation: a seat owed by a worker that had been dead for 2 s. The audit
sees that only in a round with no other silent or failed seat. I suspected the detector, then lost claims, then the fleet.
A sharper copy of the check found 2 to 4 cases a run. Logging every claim showed a seat that no gateway had claimed at all, in a
seal made in a new leader's first moments: inherited seats count as owed, and the round had its quorum even so. Such a
round now waits for the claims, as an overdue one already did.
