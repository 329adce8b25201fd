# Seats' times as columns

## The problem

In `storm-machines.toml --tls --relay 40`, 350 machines fall silent at once. Release 0.8.0 broke promises there in every run: 139 to 766 times, mostly by skipping starts.
A gateway gave each round one set of seats for each silent relay, about 58, and sent them all in every description. The leader put each set into four tables keyed by time.
So the cost was rounds x silent machines x reports. `OpenRounds.hear` went from 0.04 cores to 1.75, commits took 200 to 800 ms, and the leader took its own lag for doubt.

A partition of single workers had a second such cost. Each round dealt before it was noticed had some 700 unacknowledged tasks, which every report and look went through in Python.

## The options

Whole storms ran on a quiet virtual machine of 32 cores, with TLS.

| Option | Violations in `storm-machines` | p99, ms | Why not, or why |
| --- | --- | --- | --- |
| 0.8.0 | 308; 766 | Starts skipped | |
| A silent relay gets only the round's patience | 0; 343 | 1,219; skipped | Right, and kept, but the cost stays. |
| Join the absences of each tenth of a second | 0; 21 | 1,456; 1,654 | It lengthens waits, and a slow wave still makes many sets. |
| Both | 0; 0; 0 | 1,270; 1,264; 1,297 | |
| Send only the absences that are new | Not built | | The first report still costs rounds x machines. A repeat is not idle either: it restores a wait that other news has ended. |
| Named holders | Not built | | See below. |
| **One column of times for each cause,** with the patience | 0; 0; 0 | 1,182; 1,206; 1,174 | Every wait keeps its own time. |

A description now has at most four absences, each with a time for each seat. `SeatTimes` keeps one time a seat, and adding or expiring any number of them is one native pass.
Reports are still whole state, so their order and repeats change no label. The price is that the column is sent again: 10 bytes for each absent seat.
So a report does not cost only what has changed. It costs a fixed amount of Python, and a native pass over the round's seats.

## What each change gained

Whole storms were too scarce to time each change from outside, so each has the figure that it bears on. *Lines* are of Python in the longest step, from `tests/seats/test_bounded_steps.py`.

| Change | Figure | Before | After |
| --- | --- | --- | --- |
| Times as columns | A leader's lines, with 6 and 60 silent machines | 38,000 and 141,000 | Under twice as many with 60 |
| The same, and unacknowledged tasks in a column | Cores in `OpenRounds.hear` after the cut, three leaders | 1.75 | 0.2 |
| A round learns of a lost gateway when it is next used, or in its turn | A leader's lines, with 300 and 3,000 open rounds | 29,000 and 273,000 | 34,000 and 61,000, over a longer time |
| Unheard workers are named, and their last frames found, natively | Gateways' cores in those NumPy calls, in the partition | 0.27 | Not measured |
| A relay's crowd takes its team's room at once | Calls for 24,000 greetings and 10,000 closings | 58,000 | A few for each crowd |
| Waiting readers' jobs are compared only after an entry | Replicas' cores, and scans a second | 0.07, and 600 | Not measured; about 100 |

Three things still grow with the load in one step: closing the workers of links that end together, logging the rounds that have had news since the last entry,
and a few lines for each open round when a gateway marks them, or a leader sorts their keys. The test holds only because describing 100 to 200 rounds costs more.

## The storm, audited

`storm.toml --tls --relay 400`. The rows with the timers and the one round trip alternated on one machine. Both also have the release's other changes, such as [measured timers](measured-timers.md).

| | Violations | p99, ms | p99.9 | Failover, ms | Nodes' cores |
| --- | --- | --- | --- | --- | --- |
| 0.5.0, on another machine | 0; 0; 0 | 947; 949; 949 | | | 4.0; 3.8; 4.0 |
| 0.8.0, there | 0; 0; 0 | 1,041; 986; 970 | | | 4.7; 4.2; 4.3 |
| These changes, before the measured timers | 0; 0; 1 | 989; 998; 1,062 | 18 skipped; 1,373; 1,287 | 407; 208; 308 | 4.7; 4.3; 4.4 |
| With them | 0; 0; 0 | 1,024; 1,037; 1,015 | 1,518; 1,420; 1,422 | 297; 294; 302 | 4.8; 5.0; 4.8 |
| And [one round trip](one-round-trip.md) | 0; 0; 1 | 1,024; 975; 956 | 1,403; 1,345; 1,277 | 233; 265; 284 | 4.6; 4.3; 4.3 |
| And dated returns, on a third machine | 0; 0; 0 | 1,017; 1,280; 1,007 | 1,380; 1,618; 1,407 | 394; 310; 270 | 4.9; 5.1; 4.2 |
| `storm-machines` there, in turn | 0; 0; 0 | 1,565; 1,167; 1,197 | 1,851; 1,287; 1,497 | 391; 283; 297 | 5.9; 5.5; 5.5 |

That machine's host withheld 97, 281 and 1 CPU-seconds from the storms, and 572, 95 and 1 from `storm-machines`. The latter misses its p99 of 1,000 ms, and in five runs of six counted 97.4 to 97.99% of late work, where its bound is 98%.

The second violation is [bug 1420](bug-1420-a-fourth-worker.md). The first was of promise 4 too, and its rule was not kept. **The aim of 915 ms on 3 cores is missed,** and these changes show no gain in this storm.

## The roofline

Calm figures are medians from `tools/storm/timeline.py`, in ms, before the one round trip.

| | The limit | `storm` | `storm-machines` |
| --- | --- | --- | --- |
| The work's own quorum | 813 | 813 | 815 |
| Tasks begin late, and workers hold results | 0 | 10 | 12 |
| From a worker to its verdict | Half a tick: 12 | 19 | 43, as the packet budget spaces links 56 ms apart |
| From the seal to its reader | A sync and two hops: 5 | 15 | 16 |
| Rounds over 915 ms in a calm second, of 250 | 2.5 | 5 | 33 |
| Cores | 0.4, for the native passes | 1.5 in gateways, 2.5 in replicas | 2.2 and 2.6 |

p99 allows 150 slower rounds. So 915 ms needs 15 ms off every calm round, and a failover that delays almost none. The lost node delays about 200 by 150 to 600 ms:
four gateways greet 24,000 workers in steps of 100 ms or more, and the leaders' commits take 70 to 156 ms, half of it looks and descriptions.
In `storm-machines` the slowest 130 come when a tenth of the relays are killed. Their workers' handshakes hold the greeted time 0.65 s back.

**What was lost since 0.5.0.** `tools/storm/counted.py` plays the same storm into either build. Both make the same descriptions, within 1%. 0.8.0's successors make 7% more looks,
and 14% and 17% more calls in leaders and gateways, spread over digests, teams' room and benching. Most of the cores' gap came back with the one round trip.

## Wrong guesses

- That descriptions multiply when gateways lag. With each step charged its CPU, a round's part is described three or four times, in the flood as in a wave: when dealt, when acknowledged, and near its close.
- That NumPy would do for the columns. Six small calls cost more than the 58 sets that they would replace, so I went straight to C. That was an estimate.

## Named holders: the plan

They are no longer needed for speed. They would make a label readable in one place. [`seats_per_worker`](several-seats.md) was built without them. None of this is built.

1. Make `RoundSeats.holders` permanent, as new rows of seat, attempt and worker since the session's last description. That is 12 bytes a seat, or 6 MB a second in the storm. Stop if `counted.py` shows over 10% more CPU.
2. Add `Report.standings`: a row for each worker that `Leases.review` finds changed, with its cause, its time, and its count of acknowledged tasks. A new session sends all that are not live.
   Give each hold its task's number, so that *reached* follows from that count. Date each return, which also ends bug 1420.
3. The leader keeps one table by worker, and each round a column of holds. A native pass gives running, awaited and reserved seats from `Outlook`, as `Waits.awaited` and `reserved` do.
4. Compare both `Evidence`s in `Offers.labels`, in the simulator. They must differ where two workers share a seat, since today one's wait covers the other. Check that the new label is never the bolder there.
5. The log cannot afford holders, so a gateway that is lost with its leader leaves seats with none. `_Inherited` and `SeatLog.awaited` must stay for those. This is the part that the review's estimate leaves out.
6. Then delete `absences`, `ended`, `also_silent`, `silent_since`, `finished`, `recalled`, `seated`, `Progress.unheard` and `unacknowledged`, with `News`' sparing, `_await_workers`, `unacknowledged.py` and most of `returners.py`.
   A loss then needs no description, which is half of them in a wave. The leader must instead find the rounds that a worker's loss may close: keep that to those near their quorums.
