# One window, and calls that stay put

## The problem

With three nodes on two cores, `tools/goodput.py` peaked at 306,000 results a second. At 1,200 jobs it gave 130,000 to 164,000, with 474 to 800 late seals.
The [start rate](overload.md) had 24 constants.

A trace by the second showed that rate holding about 250,000 for half a minute, and then a collapse that always went the same way.
A leader stalled for 0.13 s and was replaced, or handed over. Its fronts cancelled and resent 400 long polls each. Answering those silenced fronts and
leaders, so clients moved up to 3,600 calls a second, and more leaders were lost. Rounds sealed within 3 s, and reached their readers after 6.

Figures are single runs on a host whose speed varied by nearly half within a run, unless they say that it was quiet.

## What each change gained

| Added in turn | Late seals | Elections | Load and time |
| --- | --- | --- | --- |
| Before | 544 | 12 | 1,200 jobs, 40 s |
| The window alone | 841 | 19 | 45 s, on a busier host |
| A strained leader has followers wait 0.4 s, calls stay at a silent leader, and bursts begin in slices | 0, 0, 157 | 0, 1, 1 | 14, 23 and 40 s |
| A follower with no CPU to spare declines the lead | 118 | 0 | 1,400 jobs, 110 s |
| Fronts and clients are told of the strain | 7, 0 | 0 | 110 and 85 s |

The three in one row were not timed apart. The 157 followed a hand-over after 2 s, under a first form of the next change in which followers measured their CPU too late.
The 118 followed fronts' searches for garbage: 20 ms of CPU over 30,000 objects of calls in flight, which is 0.2 s at a tenth of a core. None found any.

Slices of 32 calls for each turn of the loop were a mistake by themselves. On one core a turn took 0.15 s, so calls came faster than they began. Slices now grow with the turn's length.

## The window

It did not mend the late seals. It was kept because it is smaller and steadier. At a rate, lag is the integral of any error. In a window, it is only proportional to it.

A model with one queue, where rounds open 0.4 s ahead and take 0.8 s. Each cell is the share of capacity used, and the worst lag once settled.

| Load | Start rate | Window |
| --- | --- | --- |
| 4 times capacity | 97%, 0.53 s | 100%, 0.28 s |
| The same, with capacity varying by a quarter | 90%, 0.96 s | 100%, 0.59 s |
| Tasks of 4 s, with capacity varying by a tenth | 93%, 4.1 s | 86%, 1.5 s |
| Capacity doubles | 91%, 0.93 s | 97%, 0.49 s |
| Worst lag of a cold start at 4 times | 2.7 s | 2.1 s |
| Last skip after capacity is back from a 27th of the load | 2.4 s | 2.6 s |

- **Slow rounds** were the old objection, as they fill a window at no cost. It moves by shares of the rate of seals, so they are only an offset.
- **A cold start** committed 0.4 s of rounds before the first task began. A load far beyond what has sealed now opens only 0.16 s ahead.
- **Pacing** at first let through 0.16 s of starts at once. Jobs that all start together then got a third of capacity, looked calm, and flooded every 7 s. Room that nothing wants is now saved up.
- **Recovery** took 3.3 s and skipped 214 starts, until the window went straight back toward what was carried before: 2.8 s and 83.
- **A lag that shedding cannot cure** closed it. With one node dead and another running 0.12 s in 0.6, a light load fell from 45 rounds a second to none, though each took under 2 s.
  A slow commit among quick ones now counts as a freeze, and that load keeps its rate. Under any other such lag, a paced tenth goes on. That floor cost the slow tasks above 12 points.

| Also tried | Result |
| --- | --- |
| Gains of 0.4, 0.6 and 1, and paces of 1.6 and 2 | Alike, but with 4 s tasks the higher ones swung, to 75% and 4.2 s. |
| Opening 0.4 s ahead while shedding, to share more frames | 120 rounds a second against 125, alternating every 10 s. |
| A target of 0.11 s | 215,000 against 259,000, which is within this host's noise. |

## Results

On a quiet 32-core virtual machine, 34 s of the tool's load with no audit gave 319,000 results a second at 350 jobs, 338,000 at 600 and 277,000 at 1,400. No seal was late, and there was no election.
[The manual](../docs/contributing/overload.md#limits) has the tool's own figures.

One of the tool's four runs at 1,200 jobs had 277 late seals and broke promise 1, while its fleet lagged by 0.7 s. The tool did not then print which rule.
A run with three busy loops on each of its cores finished nothing on time, and broke one rule of promise 1: 1.3 million results had no outcome when the drill ended. It found no receipt lost or doubled.
That is the likely rule in the first too: the drill waits only 10 s for the last outcomes. Six more runs were starved for 25 to 50 s and audited, and none lost or doubled a receipt, or changed an outcome.

| The drill's wait | Runs | Results left with no outcome |
| --- | --- | --- |
| 10 s | 3 | 352,194, 386,551 and none |
| 80 s | 3 | None, after 2, 16 and 19 s |

Two others were cut off during their audits. One of them had the longer wait, and every outcome after 24 s.

**The backlog ends with the overload, and not with the starvation.** In two runs it grew to 750,000 and 800,000 results while rounds sealed complete again, and some waited 100 s. Most that waited over a minute were refused as `too_old`.
By reading, late work goes behind fresh work, and results just woken go ahead of older ones, so the oldest may get no turn. That is not fixed.

**Goodput at four times capacity is 82% of the peak, and the aim was 90%.** The drill submits an input for every start, skipped or not. By a profile, those 700 calls a second and the looks at their starts take about 0.2 of the two cores.
The profile is flat. Submits to many jobs would have to share a call.

The storm with each node held to two cores skipped no start and broke no promise, where it had skipped 27. Its p99 was 1,828 ms, against 1,346. Other changes lie between those two runs.

**`starved.toml` still fails:** 140 late seals on the quiet machine, by up to 2.2 s, all within 6 s of every node's falling to a seventh of its time. Each leader then has 49 rounds open, and 0.15 core.
Its entries take a second each, though starts stop in the first. In a smaller copy with 12 gateways, reading their descriptions of seats was about 40% of a leader's time.
Letting a gateway describe only 32 rounds to a leader that is 0.1 s late left it so, and was dropped. A leader would have to read a round's descriptions only when it looks at it.

## Constants

Named constants at the top of each module. The aim was half.

| Modules | 0.3.0 | 0.4.0 | Now |
| --- | --- | --- | --- |
| The controller: `overload`, `lag`, and once `turns` | 25 | 25 | 13 |
| Other shedding: `arrears`, `capacity` | 5 | 5 | 5 |
| Stalls, hand-over, the network and floods of calls | 22 | 24 | 28 |
| Starts: admission, rivals, slots, the schedule and versions | 15 | 19 | 21 |
| Providers' throttles | 32 | 32 | 32 |

Only the controller met it. Five more are for strain and slices, in links and the replica. Arrears stay, since a shard's window cannot single out a job.
