# Why a lost shard's rounds needed more work

## The problem

p99 allows 150 slower rounds in the storm, and a killed node's shard [had about 95](bursts-in-the-tail.md). Only some 20 are due to close during the failover.
The rest needed 70 to 180 ms more work for their quorums, and nobody knew why.

A probe at each seal counted its seats by label, and its unknown ones by the wait that held them. In real drills the lost shard had hardly any unknown seats once its workers were greeted.
**Its dead workers' seats were `waiting`, or running with stand-ins,** where every other shard's were `silent`.

## The causes

**Every worker of a relay that changes its link is a returner,** the dead too. A dead one has acknowledged none of its last tasks. So the leader took each for a worker that had come back without its task, and dealt the seat again.
The stand-in began half a second late and was in the base. With 3% dead, the quorum needed 93% of the others, and not 90%. It went on for 1.5 s after the switch, on every shard that dealt to those workers.

**Rounds that the killed gateways had yet to send waited for workers that dial.** [That wait](bug-3052-tasks-run-twice.md) is 0.3 s from the new leader's start, in greeted time. Relays are on their standbys before the election ends.
And when machines were greeting after a partition, the greeted time lagged by 0.6 s more.

`counted.py` had shown neither. The light fleet's dead acknowledged every task, and its relays dropped them at a switch. Both are mended, so **its figures after a kill cannot be compared with earlier ones.**

## The rules

- With a patience of 0.75 s or less, a returner that is silent on the connection that has its task is like any other silent worker. It must be the seat's only worker, and must have come to no other gateway since 1.5 s before the round.
  So a relay that brings a worker's old, half-open connection does not hide that the worker is elsewhere. A longer patience deals every unacknowledged task again, as before.
- One report may tell of both a return and the silence. That counts too, which also ends a case that [bug 1420](bug-1420-a-fourth-worker.md) left.
- Behind relays, a task that may never have been sent waits only until those that have come are greeted. If they bring no task of its round, it waits 0.2 s at most. This changes no label.

## The roofline, and what each gained

`counted.py --jobs 500`, in which work takes no time and the election 150 ms. The counts are for the three seconds from the kill, and are the same in every run.
About 15 rounds must pass 900 ms, since they are due early in the election. So must 3, whose 6,000 seats were never sent.

| | Rounds over 900 ms | The slowest after the first second, ms | Seats dealt again | Looks | Descriptions |
| --- | --- | --- | --- | --- | --- |
| Before | 79 | 1,328 | 11,709 | 1,791 | 5,651 |
| The dead stay silent | 37 | 1,376 | 6,234 | 1,469 | 5,116 |
| Unsent tasks go sooner | 76 | 1,088 | 11,866 | 1,758 | 5,584 |
| Both | 37 | 1,088 | 6,287 | 1,468 | 5,069 |

Real drills were a fraction of the storm, since the host was too slow for the whole. Each cell is the lost shard's mean time to its seals in ms, over 4 to 10 rounds of **one run,** by when they started. The kills were not at quite the same moment.

| Started, from the kill | -0.75 to -0.5 s | -0.5 to -0.25 | -0.25 to 0 | 0 to 0.5 |
| --- | --- | --- | --- | --- |
| 20,000 workers and 120 jobs, before | 1,012 | 941 | 1,065 | 1,053 |
| After | 985 | 872 | 882 | 948 |
| 7,000 workers and 96 jobs, with no partition, before | 1,053 | 1,066 | 1,049 | 1,103 |
| After, side by side | 1,068 | 902 | 958 | 1,065 |

The second pair was audited, and broke no promise. Nor did a run of the first size that overloaded its host. **The whole storm was not run, so the gain at its p99 is not shown.**

## What failed: killed relays

A killed relay's workers dial over 1.5 s, and their handshakes hold back the greeted time, by which their seats are dealt again. I dealt them by the horizon instead, and left a quarter of the slack undealt to pay for it.
A model of one such kill promised 22 rounds over 1,050 ms in place of 128, with as many results refused. It is in the commit "Deal a killed relay's seats again by the horizon", which a later one undoes.

Two real pairs ran side by side, with 8,000 workers behind 200 relays, and three kills each.

| | The mean of some 77 rounds that were hit, ms | Seats dealt again | Late results counted |
| --- | --- | --- | --- |
| By the greeted time | 1,088; 1,148 | 1,310; 851 | 94.9%; 97.0% |
| By the horizon | 1,100; 1,174 | 1,660; 1,964 | 95.3%; 95.1% |

The stand-ins did leave 0.1 to 0.3 s sooner. But a greeted time that lags means that many of the first workers are already at the door, so more tasks ran twice, on a host with no CPU to spare. A quiet host might show the model's gain. It would hardly count more late work.

## The leader's CPU

A leader's inputs in `counted.py` were recorded and replayed to it alone, so that two builds could be held to the same bytes. A calm round is about 48,000 bytecodes there, and no function has over a twentieth of them.
Deciding, recording and gathering results are a fifth of the time, and mostly wait for memory.

| Change | Gain |
| --- | --- |
| Checking a deal's zones with lists, and not with small arrays | Dealing took 2.6% of a calm leader's time, and not 4.3%, in one sampled replay each |
| The fleet's totals in two passes, and receipts in one call | Not shown |
| Workers that come together share one record, and one native pass sorts their seats | Not timed alone. A first version of the pass, in Python, took 3% of a new leader's first second. |

That is too little to show in the storm's cores.

## What stands in the way

| What | The measurement | Why it stays |
| --- | --- | --- |
| A new leader awaits every seat for 0.2 s | About 20 rounds in `counted.py`, by up to 110 ms | A worker that one gateway calls silent may have been at the lost one. A description dates only the latest silence, so a finer rule needs a new protocol. In the real drills those rounds were still waiting for their results. |
| A round that was never sent keeps its dead stand-ins in the base | 13 rounds in the storm, by about 100 ms | Nothing shows that the lost gateway did not send it, so each seat may have a stranded worker too. |
| In `storm-machines`, dead machines' seats on the lost shard | 4 to 8% of them are unknown | No relay brings them, and promise 4 gives a lost node's workers 3 s. |
| There, silent machines' seats on the other shards | The greeted time lagged by 0.4 to 0.9 s, on a slow host | Any handshake in the queue may be such a machine's. Only quicker greetings help. |
| Tasks that went to a machine as it was cut off | A third of the seats, in half a second of rounds | They [are owed](lost-machines.md#a-cut), so they are dealt again, and run twice if they had arrived. |
| Gateways tell a new leader every name | 6% of its first second | It must look each up to know that it has it. |

So `storm-machines` gains little from this, and its share of late work is no better. Nor is that of `storm-small.toml`, which has no relays.

## Wrong guesses

- That the extra work came from unknown seats. It did in `counted.py`, but only through the light fleet's own faults.
- That other shards' silent seats turn unknown at a kill in `storm-machines`. None goes back. Later rounds' waits end later, since they are counted in greeted time.

**Tests.** `tests/seats/test_switched_relays.py`. Four of its five cases failed before, and the fifth holds a longer patience to what it did.
