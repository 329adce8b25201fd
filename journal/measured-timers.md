# Timers that follow the hardware

**Problem.** Every timer of an election was a constant, chosen on near nodes with quick disks. Recorded runs on slower ones showed three faults:

| Condition | What happened | Why |
| --- | --- | --- |
| Syncs of 150 to 180 ms | No leader for 51 s, and 200 terms | A vote waits for a sync and a trial does not. After 60 ms two rivals won new trials, and dropped ballots whose winning vote was on its way. |
| 80 ms between nodes | 4 to 6 late seals in ten freezes | A retry came sooner than an answer, and cleared the tie-break, so the vote split. |
| 110 ms, and one node down | 40 of 40 live counts unknown | The replica that had to bear the count out was given 100 ms. |

## What is measured

Each replica times its own writes, and takes the median of three. A leader times each reply, less the time for which the follower held it, and takes the least of five.
It tells followers what a quorum needs. Trials and votes carry the same figures, so a group that has just restarted learns them in its first trial.

The kernel's round trip was the obvious source, and was not used. It ends at any proxy, and the pure core cannot see it.

One figure, the **exchange**, is 1.5 round trips and two syncs: the time to allow for an answer that is synced behind a write in flight.

| Wait | Before | Now |
| --- | --- | --- |
| After its own trial, ballot or vote has left | 60 to 90 ms | 1 to 1.5 times 60 ms, an exchange and a round trip |
| After granting a trial | 15 ms | And that candidate's exchange |
| A leader without a majority | 300 ms | Or 1.5 exchanges |
| A stalled disk | 250 ms | Or three of the others' syncs |
| A hand-over | 200 ms | And the heir's exchange |
| To be seated | Within 16 entries of the commit | Of the commit as it was an exchange ago |
| Leeway after lost leaders | Up to 750 ms | Less six exchanges, unless starved |
| Silence before an election | 130 ms | The same. Beats do not wait for replies, so distance makes no gap. |

The live count needed no measurement. It waits 100 ms for answers that it can do without, and up to 500 ms for one that it needs.

## Figures

The system simulator, with three nodes, a round due every 250 ms, and a leader that loses power. Each cell is the worst seal past its deadline in ms, as the least and most of 12 seeds. Work costs no time there.

| Round trip; sync | 0.8.0 | These timers | And [one round trip](one-round-trip.md) |
| --- | --- | --- | --- |
| 1; 1 | 25 to 67 | 26 to 72 | 25 to 69 |
| 40; 1 | 335 to 456 | 381 to 516 | 202 to 398 |
| 80; 1 | 689 to 1,094 | 795 to 934 | 495 to 742 |
| 150; 1 | 1,438 to 2,859 | 1,355 to 1,677 | 1,231 to 1,503 |
| 1; 100 | 396 to 708 | 522 to 695 | 503 to 711 |
| 1; 500 | 1,899 to 3,608, in the 8 seeds that had a leader to lose | 2,376 to 3,571 | Not run |

The timers cut the worst cases and not the best. Some of 0.8.0's quick ones are the simulator's: it has no kernel's round trip, so a probe of the leader's node was given up before it could be answered.

Real processes on three cores of a busy machine, one run each:

| Condition | 0.8.0, as recorded | These timers | And one round trip |
| --- | --- | --- | --- |
| 25 freezes, syncs of 150 to 180 ms | No leader within five | The next seal after 0.2 to 1.3 s | |
| Ten freezes at 80 ms | 4 to 6 late seals, mostly two terms | One term each, 0.62 to 1.09 s, and **2 late** | One term each, 0.62 to 0.79 s |
| 110 ms, one node down | 40 of 40 unknown | None | |

So the timers alone do not keep promise 3 at 80 ms. With both, two drills of 50 failovers each kept every promise. Half were freezes and half kills, 5 and 7 s apart, with a round due every 250 ms:

| Added | Worst seal past its deadline | Longest failover | Skipped starts | Unknown counts |
| --- | --- | --- | --- | --- |
| `round_trip_ms = 78` | 800 ms | 857 ms | 0 | 0 |
| `sync_ms = 98` | 837 ms | 804 ms | 0 | 0 |

On near nodes, the storm at 8% of its size failed over in 88 to 158 ms, six times. Noticing took 60 to 100 of that, the election 10 to 30, and the new leader's first entry the rest.
At 30% it took 245 ms, of which the first entry was 111. So what grows with the load is the takeover, and not the election. The full storm was not traced.

## Wrong guesses

- **Yielding to a candidate by the slowest figures known.** A rebooted replica had measured little, retried every 80 ms, and so held up all the others for half a second.
  A voter now goes by the candidate's own figures, which always leave it a turn, and gives a candidate with no seat only the 15 ms.
- **Waiting out every ballot.** A leader that thaws can lengthen the voters' logs between trial and ballot. The candidate then waited a whole retry for nothing.
  It now opens a trial as soon as those it counted on have answered, which tells a better log to stand.
- **A hand-over by the quorum's figures.** With a near follower and a far heir, the leader went on proposing before the heir's ballot came, and so outdated it.
- **That only timers assumed near nodes.** The chaos seeds found a replica 110 ms from a busy majority that was never seated, since it was always 22 entries behind.
- **A leader's patience of 300 ms plus an exchange** was dropped on paper. A deaf leader would then use up the second at 100 ms of sync. It takes the greater of the two.
- **Sending a ballot before its own sync** would save one sync. It was not built: a candidate that restarts could count those votes for another log.

## Shedding

Slow syncs and distance were taken for overload: a light load lost 9% of its starts at 200 ms of sync, and 87% at 500. An overloaded leader also asks for 0.4 s more before an election, which skipped starts at 80 ms.

A commit's time is now lag only beyond twice the round trip and twice the slowest recent sync of the replicas that committed it. So is a wait at the gateways or for a look.
That holds for entries of up to 64 KiB. A larger one may be slow by its size, and a starved process measures its own waits as syncs, so for those the old rule stands.

| Skipped starts, in a light load of 20 s | 0.8.0, as recorded | Only commits excused | Waits too |
| --- | --- | --- | --- |
| 150 ms between nodes | 120 | 0 | Not run |
| Syncs of 200 ms | 48 | 0 | Not run |
| Syncs of 500 to 600 ms | 483 | 242 | 0 |

Excusing commits alone was a wrong guess: gateways that held results behind the slow entry reported up to 0.7 s of lag. In the last run, rounds that close at their deadlines came up to 1.17 s after them.

**A takeover is no overload either.** With 4,500 slow rounds, a new leader has 2,000 to 3,000 looks waiting, and makes about 300 in an entry. That was over half a second of lag, so it shed, from a rate of seals that it had hardly measured.
Yet a skipped start spares it little until the round would have been answered. So its own lag may now last a fifteenth of the shortest deadline, up to 3 s. Lag at the gateways or in the network may not, since other shards share those.

`many-slow-rounds.toml` at 30%, on one shard and three contended cores, through a kill and a freeze, one run each: three leaders shed, and logged 1,374 skips. With the change none shed, and one logged 311.
Those came from `arrears.py`, when a job's looks had waited for 3 s. The whole scenario was not run.

The kernel's round trips still count when they grow. A way that gets over 115 ms longer at once cannot be told from a full network, and sheds for up to 30 s.

## Tests

`tests/consensus/test_distance.py` draws distances and syncs for a Raft group, and 40 of its first 114 cases failed on 0.8.0. On 0.8.0, 10 of 100 such groups committed nothing for 30 s after one freeze, and now none does.
The system simulator's workloads `far` and `slow-disks` check every promise at the stated limits. Each failed 3 of 60 seeds on 0.8.0, by late seals, skipped starts and unknown counts, and none of 100 now.
