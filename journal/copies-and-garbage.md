# Copies, garbage and serial reads

**Problem.** Large inputs, vectors, small rounds and exports all ran at a fifth to a third of their aims, and a lone round took three times its 5 ms. **Every one of those aims is still missed.**
[Performance](../docs/performance.md#small-rounds) has the figures of a quiet host. Those here are single runs on five cores of a busy one, where CPU times move by a fifth.

CPU time and wake-ups came from each thread's `schedstat`, copies from counting the bytes of large `memcpy` calls, and the collector's time from `gc.callbacks`.

| For each round, before | CPU, ms | of which the leader's loop | Wake-ups | MB copied | Least, for three replicas and three workers |
| --- | --- | --- | --- | --- | --- |
| A lone round, with the idle time after it | 71 | 16 | 112 | | 14 hops and 2 syncs: 1.7 ms |
| Small, in a stream | 0.94 | 0.125 | 1 | | |
| An input of 1 MB | 72 | 15 | 91 | 86 | 8 MB over loopback, 3 to disk |
| Three vectors of 1 MB | 190 | 38 | 171 | 196 | 16 and 15 |

## What was kept

| Change | Its gain |
| --- | --- |
| A worker's task leaves no cycle. Two closures named each other, and [a task's context named the task](short-pauses.md). | Garbage fell from 23 objects a task to 7 by the first, and to none by both. The collector's time fell from 2.0 s to 1.6 and 0.75 for 60,000 tasks, and a worker's CPU from 83 µs a task to 61. |
| A large frame's reads are joined once, a call is encoded once, and a plain socket is written from the message itself. An input of 32 KiB or more goes to one gateway, if that has as many workers as the round has seats. | Measured only together. 1 MB: 86 to 52 MB copied, 72 to 46 ms, and 49 to 74 a second. 64 KiB: 647 to 830 a second. |
| A `map` has 16 MiB in a batch, where it had 8. The leader has nothing to log between two batches. | 64 KiB: 833 to 952 a second. 1 MB: 75 to 84. With 32 MiB, 885 and 81. |
| An export reads seals, inputs and details at the same time, the last two from a follower. | Together, 10.4 s to 5.3, though the first run was sampled. The leader's CPU fell from 63 µs a key to 15. |
| A batch's submits are copied from one model, and hidden from the collector. | The driver's CPU in a resume: 61 µs a key to 54. |
| The body parser's pipes hold 1 MiB. | The front's wake-ups for an input of 64 KiB: 3.2 to 1.3. The rate, 342 to 367 a second, is within the noise. |
| A mean is added and divided in place. | Not timed apart. |

A gateway used to need four times a round's seats in workers, so that panels differ. For large inputs a small fleet now has fewer distinct panels.
The storm's p99 was 952, 973 and 968 ms with these and the last trial below, against 1,048, 961 and 965 before.

## A lone round

Medians of 140 traced rounds, in ms, which add up to 16.2:

| Client | Front | Intake | Compose | Commit | Apply and deal | Gateway | Worker and report | Hear | Compose | Commit | Apply | Front | Client |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.7 | 0.6 | 1.1 | 0.9 | 2.3 | 1.2 | 1.7 | 2.1 | 0.4 | 1.1 | 2.1 | 1.0 | 0.6 | 0.5 |

It has the least commits and messages that this design allows, and `tests/seats/test_hops.py` holds it to them. The rest is Python that runs once in each process.

## What failed

| Trial | Result |
| --- | --- |
| Huge pages for the nodes' heaps, on the guess that misses of the TLB make cold code slow | 18.3 and 18.0 ms, against 17.7 and 18.1 |
| No sleep between rounds, on the guess that sleep cools the caches | 17.4 ms, so that is not the cause |
| A gateway sends its tasks before it counts its supply | Its own step fell from 1.67 ms to 1.34, which the whole round did not show. Not kept. |
| The leader waits 4 ms after a large entry, so that the next batch shares the entry that opens this one | 940 and 1,002 a second, against 983 and 949 |
| A job's call goes first to its leader's node. `Connection._at_leader` looks for a call, and a job always gives it a function. | It saves no hop on one machine. With it, a flood of 16,000 submits had timeouts in two runs of three, though in the second only first attempts went there. Undone, with the cause not traced. |

## What it would take

One entry is in flight at a time, and its steps are in series. For 4 MB of vectors, composing takes 14 ms, sending 7, the sync 14, a follower's apply 8 and the leader's 8.
So a shard carries about 100 MB a second while no process is full. Inputs and values would have to reach the replicas' disks beside the log, and not in it.
Applying on the leader while a follower does would save a seventh of that cycle and a twelfth of a lone round, but every reader of the state would have to wait for the digests. Neither was built.
