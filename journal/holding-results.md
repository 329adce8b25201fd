# When a worker sends

## The problem

Frames are most of a gateway's cost, and a busy worker finishes about 12 tasks a second. Only results near a round's
quorum decide its answer time, so the rest can share frames. The risk is that a held result delays a seal.

## Options

- **Held** (as first built). A task says how long its round is sure to lack a quorum, going by the job's last rounds.
  Results done before then, or after the deadline, ride on the next frame: a heartbeat at the latest. A worker that is
  idle, nearly full or draining holds nothing.
- **At once** (commit `00f4db5`). Every result is sent when it is done.

| | Held | At once |
| --- | --- | --- |
| **Half size** | | |
| Frames in, a worker-second | 5.0, 5.0, 5.0 | 13.5, 13.2, 12.6 |
| Gateway cores | 2.12, 2.18, 2.16 | 3.25, 3.30, 3.45 |
| Cluster cores | 4.10, 4.21, 4.16 | 5.45, 5.36, 5.63 |
| Fleet cores | 6.6, 6.8, 6.8 | 8.8, 9.2, 9.5 |
| Answer p50, ms | 861, 863, 862 | 880, 884, 902 |
| Answer p99, ms | 943, 940, 944 | 987, 984, 1,023 |
| Receipt p99, ms | 701, 696, 704 | 501, 544, 597 |
| Fleet's lag p99, ms | 16, 18, 15 | 33, 37, 46 |
| Violations | 0, 0, 0 | 0, 0, 0 |
| **Full size** | | |
| Cluster cores | 8.5, 7.8, 7.0 | 8.7, 8.7, 7.8 |
| Answer p99, ms | 3,767, 1,081, 1,036 | 2,176, 2,288, 1,241 |
| Fleet's lag p99, ms | 78, 34, 24 | 76, 69, 48 |
| Violations | 430, 0, 0 | 255, 197, 36 |

## The choice

Held. It saves a third of the gateways' CPU, and its cost is receipts 100 to 200 ms later at p99. Answers were no later.
They were in fact earlier, but sending at once also loads the synthetic fleet, whose lag is part of answer times.

## The lull after the seal

A tenth of all results finish after their round has sealed, and each was still sent at once. Beats alone are 4 frames
a second, and workers sent 5.1. A longer beat would slow the detector, so 4 is the floor.

Now a task also says when its round has usually sealed: the slowest of the job's last eight rounds, plus that one's
distance from their median. Results after that wait for a beat. If the round is still open 50 ms earlier, its leader
names the unanswered seats, and their workers get a HURRY. In a model that is one calm round in forty.

The three variants ran side by side. The second column is the first 25 rounds after all work became 1.4 times slower,
at a tenth of the size. The storm is `storm.toml` at a fifth.

| | Sudden slowdown: p50, p99 in ms | Storm: frames in | Storm: p50, p99, p999 in ms |
| --- | --- | --- | --- |
| No lull | 1,175, 1,263 | 5.05 | 852, 918, 958 |
| A lull alone | 1,295, 1,351 | | |
| A lull and HURRY (as built) | 1,178, 1,258 | 4.66 | 853, 917, 946 |

HURRY cost 1.3 more frames out a worker-second during that slowdown, and 0.03 over the storm. At that size the gateways'
CPU was the same with the lull and without (1.19 and 1.17 cores), so the measured gain is in packets.

I did not build two other ways. Telling workers of each seal is exact, but the news would ride on frames that come 600 ms
apart, and miss about half the results. A gateway could hurry a slow round by itself, but it does not know who has
answered, so it would write ten times as many frames, and just when a leader is slow.

## How tight the hold can be

From a model of `calm.toml`, with the lull at 950 ms. It gives 5.12 frames for the old rules, where drills measured 5.0 to 5.1.

| The hold ends 30 ms before | Mean, ms | Frames in | Rounds delayed | Mean delay, ms |
| --- | --- | --- | --- | --- |
| 97% of the soonest recent seal, less its distance from the median (the old rule) | 714 | 4.67 | 0.2% | 0.0 |
| 97% of the soonest | 749 | 4.57 | 1.4% | 0.1 |
| The soonest | 773 | 4.48 | 10% | 1.2 |
| The median | 808 | 4.41 | 50% | 10.2 |

I dropped the 97% and kept the distance, which protects jobs whose rounds vary. That ends the hold at about 740 ms. What
remains above 4 is inherent: a result that is done shortly before the quorum has to be sent before the next beat.

## Method, for all four trade-offs

Each variant is one commit on `859f9b4`. They ran in turn, three times each, on a quiet 32-core virtual machine (AMD EPYC)
that held both cluster and fleet. The scenario is `scenarios/storm.toml` cut to 6 s of warm-up and 20 s timed: heartbeats
muted from 0 s for 14, deaths from 1 s, the pause at 2 s, the partition at 6 s, the leader killed at 10.1 s for 4, new
workers from 14 s over 3, and no frozen leader. Half size is `--scale 0.5`: 20,000 workers and 244,000 results a second.
The variants' own unit tests were not updated.

## What failed

Full size was a poor comparison. It takes most of the machine, whose speed drifted: every variant was fastest in its third run.
In the first runs the virtual CPUs waited 72 s for their host (1 to 12 s in the others), and the unchanged code broke
promises: 302 seals over a second late, 114 bases without live workers' seats, and 14 stale counts. That is the only
sign of the cause; the run was not examined further. Half size left room, and its runs agree closely.
