# What a shard costs

## The problem

At full load the replicas took 3.3 of the cluster's 8.6 cores, and the whole cluster is allowed 4. A leader handled
only 167,000 results, 83 seals and 42 entries a second. Half of its time was the interpreter's and a fifth NumPy's.

All figures are cores, from the scheduler's own count over 6 s. The load is a third of `calm.toml` or `uneven.toml`
(without its faults) on a cluster of one shard. That is a calm shard's full load, and 141,000 uneven results a
second, which is more than a third of them. The host is shared and drifts by 30%,
and gateways changed between rows, so small differences mean nothing. The 6 s end before any round retires.

| After | Calm leader | Calm follower | Uneven leader | Uneven follower |
| --- | --- | --- | --- | --- |
| The start | 0.76 | 0.15 | 1.07 | 0.17, 0.20 |
| Results in C | 0.52 | 0.13 | | |
| Fewer trips to the history thread, sums in C, remembered routes | 0.38 to 0.43 | 0.11 to 0.125 | 0.63 | 0.14, 0.17 |
| Ticks | 0.31, 0.31, 0.39 | 0.10 to 0.12 | | |
| Blobs read in place | | | 0.54 | 0.16, 0.17 |

The aim was 0.22 and 0.06. It was missed: three shards come to about 1.6 cores, not 1.1.

## Results in C

An entry has about 4,000 results, but they come from hundreds of rounds. The array code had a Python step for each
round in six places, and made over a hundred NumPy calls an entry, each cold. Deciding, settling and claiming were 27%
of the leader's samples, and sealing 11%.

In C the rules are a plain loop over one origin's results, and easier to read than the masks were. What changed with it:

- **The log holds runs** of one origin and outcome, at 19 bytes a result where it was 32. A follower copies each
  run to the end of its round's haul. Arrival counts and late counts are worked out once, at the seal.
- **Each round owns its cells.** A snapshot just holds references, and a write copies a round's cells if anyone else
  has them. That removed the shared pool, its size classes and its undo list.
- **Open rounds are not visited.** One scan of the seats' states picks the few that may close or need seats.
- **Contributor lists are bit-packed**, at about 2.1 bytes each, in place of ten calls to zstd (3% of the leader; every
  replica packs ledgers too). This lost something. A young fleet's ring is so regular that zstd
  found repeats in it, and history grew from 0.38 to 0.55 MB/s a shard.

The late-work policy, the quorum and the checks of blobs stayed in Python, and C calls back for them.

## Keys without the disk

Each submit looked its key up on the history thread. That thread first wrote whatever was pending, and every SQLite
call handed the interpreter back and forth: 0.06 core on the thread and 7% of the process in futexes.

| Option | Verdict |
| --- | --- |
| A Bloom filter of keys | Keys are kept for ever, so it fills up. Snapshots and backups would have to carry it. Not built. |
| Look-ups on the loop | A cold page would stall elections. Not built. |
| **Remember the furthest key that has sealed** | Exact, and a few bytes a job. A key that counts up, or a request id that starts with the time, needs no look-up. The thread fell to 0.018. |

Other keys share one trip, in the order of arrival. The last 4,096 seals also stay in memory for readers just behind.

## Ticks

What was left was mostly paid for each entry, on three replicas, and for each report. Fewer entries would add to
answer time, which had none to spare. But results waited twice: up to 14 ms for a report, then up to 24 ms for an
entry. If gateways report at a moment that the leader names, one wait of up to 32 ms costs about the same.

| Alternating runs | Leader and two followers | The fleet, as a gauge of the host | Leader's wake-ups a second | p50, p99 in ms |
| --- | --- | --- | --- | --- |
| Ticks | 0.63 | 4.2 | 337 | 859, 925 |
| None | 0.62 | 3.5 | 664 | 855, 918 |
| Ticks | 0.50 | 3.6 | 361 | 857, 918 |
| None | 0.60 | 3.3 | 689 | 855, 913 |

Against the gauge that is a fifth less, for 2 to 4 ms. Raft's beat went from 30 to 40 ms, or one would have fallen
between every two entries. For the same reason the tick cannot be much longer.

I did not try logging at once when a quorum completes: 83 seals a second would then take 83 entries.

## One round on an idle cluster

A submit and its opening were two entries. Now the submit carries the opening, which replicas use if its round turns
out to be next. On a machine with a load of 45, the median went from 32 ms to 23 and 26. The aim of 15 was not reached.

## What did not work

| Tried | Result |
| --- | --- |
| Huge pages for one of two followers | 0.075 core against 0.078 |
| Other ways to sync the log. An 86 KB append costs 494 µs of CPU, and a 1 KB one 350. | Over zeros 403, direct 404, direct and preallocated 326. At best 0.005 core a replica, for a new way to find a torn tail. |
| Followers applying every 160 ms, not 80 | They fell further behind than the membership test allows. Not measured. |

**A wrong guess.** I expected the C loops to take the leader to about 0.3. They reached 0.52, and then were only 9% of
it. The rest was waking up: threads, sockets and timers, each with cold caches.

## What is left

Of a follower's 0.105, the log's thread takes 0.026 and history 0.017. The leader's profile is flat: deciding 15%,
sealing 15%, applying and offering 14%, sending 10%, and the kernel a fifth of the whole.

An idle node still uses 0.24 core: 0.10 in two gateways and 0.11 in four replicas' beats. Getting under 0.1 would
take groups that stop beating while idle.

`make decay` passed on this code. The replicas of two nodes peaked at 864 MB in its third quarter and 869 MB in its
fourth, with a dip to 841 MB between. I did not find what that 0.6% is. In one process, 900 rounds with contested
seats, errors and snapshots left under 1 KB more allocated than 300 did.
