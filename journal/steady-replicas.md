# What a tick costs the replicas

## The problem

The storm's nine shard replicas took 3.0 of its 4.8 cores, for 250 seals and 500,000 results a second. The aim was half of that, as much gain with five replicas as with three,
and a wave within a tenth of calm. **None of the three was reached.** The calm load takes about a fifth less, and the storm, in the quietest comparison, an eighth.

## The accounts

Each thread was sampled every 0.7 ms of its CPU, for its Python stack and its place in native code, through 40 s of `tools/storm/light.py`. The host was quicker than
the storm's, and the whole was 2.12 cores. In thousandths of a core, before any change:

| | Three leaders | Six followers |
| --- | --- | --- |
| Links: sockets, TLS, decoding, the event loop, beats | 250 | 150 |
| Hearing gateways' reports | 50 | |
| Deciding results, and settling their seats | 165 | |
| Looks, seals and samples of errors | 265 | |
| Opening and dealing rounds | 105 | |
| Applying entries | 130 | 150 |
| Submits and reads | 70 | |
| The log | 90 | 175 |
| History and snapshots | 55 | 90 |
| Consensus, sessions, timers, garbage | 200 | 180 |

A quarter of the jobs still cost 0.78 core, against 1.22 and 1.31. So **half of the cost is for having a tick at all**: 5 ms over three replicas, 125 times a second.

## The roofline

| | Cores | Why |
| --- | --- | --- |
| Results | 0.12 | Decided once and recorded three times, in C, with their seats in no cache |
| Seals | 0.05 | Gathering, sorting, hashing and packing 2,000 values |
| Syncs | 0.08 | Two for each entry, at 0.33 ms. One of 500 bytes takes 0.23. |
| Messages | 0.2 | About 1,800 sent or read a second, at 0.11 ms of TLS and kernel |
| History and snapshots | 0.1 | SQLite's and zstd's own time |

That is 0.55 of the 2.12, and the interpreter had 1.17. So to halve the whole, two thirds of all the rest must go.

**Code is cold even if its process never sleeps.** One seal's arithmetic and hashes take 45 µs back to back. After a sleep of 0.3, 3 or 24 ms they take 119, 207 and 348,
and after 24 ms of spinning 304. The host's other tenants seem to empty the caches. A machine of one's own should do better, and none was at hand.

## What each change gained

The host's speed drifts by more than any of these. So each of the three nodes ran a different build in the same cluster, where each leads one shard and follows two,
and the builds changed places over three runs. A change of the protocol cannot be split so, and ran alternately, scaled by the gateways' CPU.

| Change | Why | Replicas' CPU |
| --- | --- | --- |
| **Reserves**: followers that a commit can do without sync every 0.14 s | An entry needs two syncs of three, or three of five | -1, -3, -4% |
| A follower's step for entries alone skips its chores, and it applies every 0.14 s | It took two whole steps for each entry | Not timed alone. With reserves, followers fell from 0.75 to 0.61 core in one profile each. |
| An entry's wide rounds are all dealt as its first. A calm one gets one look, not two. A repeated error is searched for credentials once. | Each found what the last had | -3, -8, -4% together |
| The log's usual write is on a thread with no interpreter | A Python thread woke twice for it, and waited for the loop | -2, -3, -4% |
| Results are grouped by a hash table. Floats are added, and contributors packed, in registers. | The sort went through 450 KB an entry | -2.5, 0, 0% |
| A Bloom filter finds a worker's second seat | Every seat of each round with a result was read | -0.1, +0.4, -0.9%, before its words were fetched ahead. Deciding then fell from 0.105 core to 0.08. |

**Reserves cost no time.** With them on and off in alternate seconds, 4,580 entries took 5.8, 8.8 and 13.8 ms to make and commit at p50, p90 and p99, against 5.8, 8.9 and 14.6.
About one entry in thirty calls them up. I had expected 8% from them, but a reserve's larger write costs most of what its small ones did.

A reserve is still sent each entry at once. Sending it batches would save about 3% more. But it could then not win an election, and would have to miss its leader more slowly.

## Together

Against the build before, alternately. Each also has other work, on gateways above all, which describe a round less often.

| Replicas' cores | Before | After |
| --- | --- | --- |
| Light fleet, calm, on five shared cores | 1.70, 1.63 | 1.32, 1.41 |
| A storm of 28 s under the meter, on a quiet 32 cores | 2.25 | 1.96 |
| The storm's first 30 s with its kill, under the meter and unaudited, on 32 cores | 3.15 | 2.12 |
| In that: calm, the wave, and the flood with a node down | 2.81, 3.22, 2.93 | 1.56, 2.08, 1.91 |
| The same on five nodes | 4.70 | 4.19 |
| Light fleet, calm, on five nodes | 3.02 | 2.68 |

All but the first row are one run each. The 3.15 had the busiest host, and so flatters the gain. The short storm's p99 went from 1,227 to 1,041 ms, and on five nodes from 1,200 to 1,127.
Five nodes have five shards of five replicas, so 25 processes tick where three nodes have nine. Their 4,400 messages a second are no cheaper than they were.
Under the light fleet a wave and flood take 1.46 and 1.60 cores, against 1.22 and 1.31 when calm.

## What failed

| Idea | Replicas' CPU | Verdict |
| --- | --- | --- |
| No entry at a tick whose results can close no round | About -2% at the full load, and -4% at 300 and 40 jobs, in one run each | It passed over 4, 13 and 35% of ticks, since rounds open and submits come too. Followers then need a beat in its place, and receipts are later. Built in d2d402d4, and replaced. |
| Links read into one buffer | 0, 0, +1% | TLS's calls of `malloc` left the profile, and the next ones ran cold instead. Built in 9dad3fd8, and replaced. |
| Beats and chores run early, when the process is awake anyway | 0, +1, +1% | **I had thought that wake-ups were the cost.** It is the code that they run. |
| With that, a leader sleeps from its commit to the next tick | -2, +2, +1% | |
| A follower steps without a turn of the loop, and links make fewer calls | -1, +1, -1% | |
| Rarer beats to idle fronts, rarer garbage collection, and one NumPy call fewer | -1, -2, 0% | Too little for the changes of timing |
| History is committed every 4 s | -2, 0, -1% | Its bursts would slow the log's syncs |
| `O_DIRECT` for the log | +1, -3, -1% | It needs padded records |
| Huge pages for 60% of the heap | -4, -2, -4% | A cold read takes 166 ns, not 315. But one fault can stall for milliseconds. |
| No fast bins in `malloc` | 0, 0, 0% | |
| Debian's optimised Python, in place of a plain build | -3, 0, -2% | It is a third quicker only when warm |
| All open rounds as one native table | At most -2%, by the profile | Results were already decided and recorded in one call each. Settling their seats is all the Python that a round far from its close costs. Not built. |

## What is left

Only fewer ticks or much less Python would halve it. A longer tick adds half of its length to every answer, and p99 comes first.
A follower whose usual path, from TLS to its reply, were all in C might save a tenth with three replicas and a fifth with five. That would be a second copy of part of Raft.
