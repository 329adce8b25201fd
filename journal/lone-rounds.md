# A lone round's time, and inputs of 64 KiB

**Problem.** One round of fan-out 3 took 13.7 ms on a quiet host. The same hops and syncs with no work between them take 1.7, and the aim was 5. **It was missed by far.**

A traced round, on six cores of a host so busy that it took 21.6 ms:

| Step | ms |
| --- | --- |
| From the caller to the leader's step, and back from its last | 4.4 |
| Composing two entries | 2.8 |
| Two syncs, with their messages | 3.6 |
| A follower applying both | 2.1 |
| The leader applying both, and dealing | 2.7 |
| Gateways and workers | 6.0 |

No function has over a twentieth. Each process runs its code once after a sleep, from cold caches, and only the syncs are waits.

## Trials

A run's median moves by 2 ms with the host, so these were switched on and off three times a second within one run of 600 rounds. Each row adds to the one above.

| Median, ms | Fan-out 3 | Fan-out 200 | Kept? |
| --- | --- | --- | --- |
| Before | 19.4 | 32.7 | |
| A gateway sends tasks before the rest of its step | 19.5 | 32.4 | No |
| It reports results before it counts its supply again | 18.4 | 32.1 | Yes, while slots are ample, no worker has come, and no shard gathers |
| The leader gathers a lone round's results for as long as they keep coming, up to 50 ms | 18.1 | 30.3 | Yes. An entry with some of them held up the one that seals. |

The first looked worth 0.9 ms in the trace, and gained nothing. Neither of the others changes a count of `tools/storm/counted.py`.

**Between whole commits the gain at fan-out 3 did not show:** 19.1, 20.3 and 20.3 ms before, and 19.2, 21.7 and 20.5 after. Fan-out 200 went from 37.2, 36.9 and 33.0 to 34.1, 34.6 and 34.1.
Trims, the store and following jobs came between the two commits, and whether they or the host took the gain is not known.

At fan-out 200, p99 is about 120 ms, before and after. In the slowest traced round, one worker process stood still for 88 ms within a call that takes microseconds, which looks like a full collection of its garbage.

## Not built

| Option | Would save | Why not |
| --- | --- | --- |
| Deal tasks while the opening entry syncs | 3.6 ms | If that entry is lost, its round's number goes to another input, and the tickets would still fit. They would need the term. |
| Apply on the leader while a follower does | 1.5 ms | Every reader of the state would have to wait for the digests, where now one step does. |
| Submit and wait in one call | Nothing | The second call arrives while the workers have the tasks. |

All of them together would leave about three quarters of the time. Five milliseconds need the step of a gateway and of a leader in C.

## Inputs of 64 KiB

A gateway could have 2 MiB of inputs unread, and one entry opens more than that. The rounds beyond it each got a seat table, and were looked at until the window opened.

| Window | Rounds a second | The leader's µs for each |
| --- | --- | --- |
| 2 MiB | 699; 667 | 1,270; 1,298 |
| 8 MiB | 938; 786 | 882; 1,052 |
| **What it reads in 0.1 s, from 2 to 8 MiB** | 883; 895 | 1,027; 1,012 |

Between those same commits the gain was far smaller: from 685, 692 and 685 a second to 761, 713 and 729.
A fixed 8 MiB would hold other jobs' tasks four times as long on a slow link. An input is still copied dozens of times on its way to three workers, and crosses loopback nine times, so the aim of 2,100 needs inputs that go by reference.
