# Keeping entries full of large inputs and values

This describes commit 88e5298f, which was [held back](held-back.md).

## The problem

With inputs of 16 KiB, `slow_judges.py --open 100000` sealed 3,044 rounds a second, of the 4,500 wanted. Of twelve loads with large inputs or values, [two had doubled](large-values-at-speed.md) 5c343fb's rate.

I expected copies and hashes to be the cause. A trace of each entry, with its time to compose, commit and apply, showed stages that waited for each other instead.

## The roofline

This is what one byte of input meets, with fan-out 3 and three replicas.

| Pass | Times | ms a MB, each |
| --- | --- | --- |
| SHA-256, at the driver | 1 | 0.56 |
| A socket: to the front, the leader, two followers, up to three gateways, and three workers | 10 | 0.37 |
| A copy in memory: about four around each socket, and one for each log | 45 | 0.07 |
| A synced write: three logs, and three histories if its round is slow | 3 or 6 | 0.9, and once 2.8 |

That is about 10 ms a MB, over eleven processes. But one entry is in flight at a time, and one of 4 MB takes 12 to 17 ms to commit when three replicas share a disk, or 20 to 30 beside their histories' writes.
So a shard can take 250 to 330 MB a second **if every entry is full**. It took 125.

A value is also combined and hashed by the leader between commits. An entry with 22 rounds of three 64 KiB values takes about 32 ms in all, which allows 700 a second.

## What the trace showed

| Wait | Change | By itself |
| --- | --- | --- |
| `map` sent eight calls and waited for them all. Entries held 1, 4 and 3 MB, and then nothing for 40 ms. | A sliding window, now of 16 MiB: `client/flights.py` | At 8 MiB, 100,000 inputs of 16 KiB were accepted in 17.0 s, from 24.5. Inputs of 1 MB went from 125 to 145 a second. **The steady rate of slow judges did not rise.** |
| A job's line offers its next batch a few turns of the loop after a commit. Four entries in ten had left by then. | After a full batch, the leader waits up to 12 ms for a command. | While the fleet filled, 98% of entries had inputs, from 50%. Inputs of 64 KiB went from 2,019 to 3,221 a second in a run's second half, with the next two rows. |
| A follower applied 4 MiB before it wrote the next entry. | It acknowledges first. | With the next row and the wider window, the slowest 25 s took in 923 MB, from 866. |
| `map` counted unread answers' inputs as queued. | They no longer count. | |
| A key that does not count up was sought on history's thread, behind its writes. An HTTP batch did so three times, and the leader ran out of inputs. | The leader has 8 bytes for each key of a job that it has led from the start: `replica/history/key_filter.py` | Not timed apart |
| A gateway read 256 KiB of a worker's frame each tick. The first of 800 rounds' values reached the leader after 600 ms. | It reads on at once, unless a step has read 4 MiB. | 350 ms, on two cores |
| Once the values were in, their seals went at the slow pace, 22 every 70 ms. | Large results count as bulk too. | The gaps of 60 ms went. |
| Each gateway sent values in the order that they came. | A job's oldest round goes first. | No gain in rate. It was kept since it lets rounds seal sooner. |

A lone text is also hashed where it lies, which took 2.9 ms a MB with its copies. A body that is mostly text is parsed on a thread, in 4.4 ms a MB where the child process took 8.5.
`submit` spent over half of its reading time counting line ends and in `readline`, and now finds them.

These are single runs on 16 cores of a shared machine.

## Results

Rounds a second by `time_panels.py`, with the same script for both builds. These are single runs on the 16 cores, some minutes apart.

| Load | Python, 5c343fb | 0.5.0 | Now | HTTP, 5c343fb | Now | Command line, 5c343fb | Now |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 64 KiB inputs | 503 | 1,459 | 1,819 | 408 | 573 | 343 | 808 |
| 1 MB inputs | 63 | 125 | 149 | 29 | 49 | 36 | 66 |
| 64 KiB values | 213 | 426 | 479 | 240 | 308 | 200 | 327 |
| 1 MB vectors, before the last changes | 24 | 43 | 41 | 12.5 | 13.0 | 12.0 | 12.6 |

**Four of the twelve have doubled,** and on this machine 0.5.0 was at or about twice in three of those. `docs/performance.md` has medians from a machine of 32 cores, where the script failed to start on 5c343fb.
The first of those three runs had a starved host, and gave 759, 451 and 369 with inputs of 64 KiB.

Small rounds gave 11,116, 11,470 and 10,046 there, in one run. On the 16 cores 0.5.0 gave 13,589 by Python and 12,021 over HTTP, so that is no evidence of a gain.

**Slow judges with inputs of 16 KiB did not gain: 3,052 a second, from 3,044,** on the 32 cores, with 61% of slots busy, no election and 1.9 GB a node. A run on the 16 gave 3,443, with nothing spooled.
Once seals begin, an entry takes 50 to 90 ms. It takes all the results that wait, but only 4 MiB of inputs, which is 252. But twice that gave 3,121 on the 16 cores, with the leader's loop never idle. Its CPU is the limit, and the size stays.

## What failed

Full entries at first made that load far worse: **1,070 a second.** Inputs came faster than they were shelved, the job passed its 64 MiB, and the rest went to its spool.
Every later input had to queue behind those, and `map` kept the spool from draining. A map's large batch now waits up to a second for room: `replica/backpressure.py`.
That may also be why larger flights had [failed before](rounds-in-columns.md#what-failed).

## Not built

| Idea | Why not |
| --- | --- |
| Writing inputs once, by keeping log segments while their rounds are open | Snapshots, healing, backups and purges would all have to carry segments. It would halve the writes of slow rounds, and is the largest gain left where replicas share a disk. |
| Direct writes | `dd` gave 1.3 and 1.4 GB/s, against 0.35 and 1.1. Records are not aligned, and some file systems would need a fallback. |
| Two batches in flight from one line | The second's keys would be looked up before the first had any rounds, so a key in both could pass itself. |
| Rendering the next page of JSON ahead | The timing script takes 37 ms to read and check a vector, and twice the old rate allows 40. The event stream overlaps already. |

An HTTP client with one request in flight pays each wait in turn. On two cores, 1 MB took 5.5 ms to read and parse, 3.4 to choose a version, and 13.7 to commit. Naming a version saves the second, and more connections hide them all.
