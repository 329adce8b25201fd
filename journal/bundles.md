# Bundles: small rounds that travel together

## The problem

After [quiet rounds](quiet-rounds.md), `slow_judges.py --open 100000` reached half of the fleet's limit, with 4 to 9 elections and no fault. One job sealed 3,700 instant rounds a
second, against an aim of 10,000. With 60,000 open, a failover skipped other jobs' starts.

Timers around each step of real nodes, and a sampling profiler, found these causes. Each was a step whose length followed the number of open rounds.

| Where | What | Cost |
| --- | --- | --- |
| Leader | It regrouped every round that was ready to seal, for each entry. So the further behind it was, the less it sealed. | 37% of its time; 280 rounds a second on five cores |
| Leader | An entry took 44,000 results, each of which could be a new leader's first news of a round. | Steps of up to 570 ms |
| Replicas | A snapshot's thread freed all its copies of rounds in its last statement. | The loop waited 250 to 300 ms |
| Replicas | During a snapshot, the loop copied each round that changed, even one that was read already or opened since. | 9% of the leader's time |
| Gateway | Tidying, and the search for stuck workers, went through all its rounds. | 65 to 110 ms, several times a second |
| Gateway | It described every round afresh to a new leader, 200 for each round trip. | Seconds of lag, for which the leader shed starts |

## The options

| Option | Verdict |
| --- | --- |
| One seat table, sheet and history record for all the rounds that an entry opens | A trial reached 10,645 rounds a second and 148,000 open, at 85 µs of the leader's time. Bundles alone gave 333 µs from 558, history in blocks 143, and batches of 2,048 the rest. It had no second tries, panels or snapshots. Slow rounds also settle one by one, so their bundles never seal together. |
| Keep an object for each round, and cache descriptions | Not built. It would leave a gateway its cost for making and dispatching each. |
| **Share until they differ** | Built. |

## The decision

Rounds share an object while the same is true of all of them. Whoever has news of only some first parts those from the rest, and then uses the code that any round uses.
So no rule about labels is written twice, and a storm's round is a bundle of one.

- One `FillSeats` deals many rounds. Up to nine that go to the same workers in one frame share an `Assignment`. A worker acknowledges whole frames, so one task number serves them all.
- Rounds with the same plain description share one `RoundSeats`, even if they were never dealt together. A new leader is told the last description again, with no look at the round.
  That matters most: a full fleet frees its slots one at a time, so its bundles are mostly of one.
- On the leader they share a `Story`. A new leader puts a report of many rounds aside until it takes each over.
- Replicas record and retire runs of plain seals together. `tests/seats/test_bundles.py` requires the same records and snapshot as for single seals.

`tests/sim/system/test_bundles.py` checks every promise under faults, with inputs submitted seven at a time.

## What each change gained

`time_panels.py --rounds 80000 --slots 1024`, on 12 cores of a quiet AMD EPYC. Figures are µs of CPU a round, and the leader's include its history thread.

| Build | Rounds a second | Leader | Follower | Gateways |
| --- | --- | --- | --- | --- |
| Before, three runs | 3,655 to 3,752 | 281 | 119 | 405 |
| Bundles, a queue of full rounds for each job, runs of seals, and no decoding of its own entries; three runs | 5,714 to 6,095 | 167 | 95 | 187 |
| Also retiring and remembering by the run, among other changes; one run | 5,580 | 174 | 97 | 203 |

Runs that shared the machine with another load, or waited for its host, gave 4,153 to 5,303. The last row is no gain. The changes of the second were not timed apart.
By their shares of the profile, hearing reports fell by about three quarters, dealing by two thirds, and sealing by a third.

A snapshot's thread used to rest 8 ms after a piece that was thought to take 3 ms. It now rests five times as long as the piece took, and a slow snapshot lets the log grow
up to four times as far before the next. An overloaded leader admitted rounds one at a time, for 6% of its time, and now does so in bulk. Neither was timed by itself.
A gateway's backlog of descriptions counts as lag only after 3 s, so one job's burst no longer sheds another's starts. That was checked only on the fake clock.

A whole search for garbage with 100,000 quiet rounds open takes 11 to 16 ms in the pure cores. Each round used to hold two empty lists, which the collector had to visit.
Seat tables are still searched, and a test with 65,536 open took 0.18 s on a busy host, from over a second.

## Slow judges

These are single runs of `slow_judges.py --unordered`. The fleet fills within 10 s, so its first answers come as a wave of about 7,000 a second. The runs are too short for that to die down,
and it flatters their rates: the share of slots that were busy is the stricter figure.

| Load | Machine | Rounds a second | Slots busy | Also |
| --- | --- | --- | --- | --- |
| 60,000 open, leader killed | Five cores of a busy host | 2,559 of 3,000, and about 3,000 after the kill | 99% | Only that election. Other jobs skipped no start, and their slowest round took 0.66 s. |
| 100,000 open, leader killed | 20 quiet cores | 4,716 of 5,000 | 74% | No election before the kill. No start skipped, and the slowest 1.01 s. 1.1 GB a node. |
| 100,000 open | The same, with some waits for its host | 4,352 | 54% | **Three elections** |
| 100,000 open, inputs of 16 KiB, before those were bundled | 20 quiet cores | **1,990** | 31% | No election. 1.3 GB a node. |
| 100,000 open, two runs with snapshots mended | Five cores, shared with other work | **3,295 and 1,840** | 43% and 16% | Elections in both. In the second, other jobs skipped 67 starts. |
| The same, read in order, for 110 s | 32 cores that waited 772 s for their host | **1,672** | 29% | Three elections |

The first four rows are from before snapshots let go of their rounds as they read them. No run since has had a quiet machine, so **90% with no election is not shown**.

`map` had 25,000 rounds of 16 seats accepted in 5.3 s, on five busy cores. As 25,000 calls of `submit` they took 10 s, all of it the driver's CPU.

`many-slow-rounds.toml --tls` was run only at half scale, on five busy cores, where it took 3.0 cores and so **would miss its bound of 4**. It skipped 17 starts just after a planned handover. It also
had 22 seats unknown past their patience, since each new leader began their waits afresh. Its shards now have ticks, though a period is 0.2 s, and take every other one. The host was too busy
for either to show a gain. [Bug 160](bug-160-error-burst-stalls-leader.md) passed once on a quiet machine, with a gap of 1.7 s but three leaders, and failed twice on five busy cores, with 3.4 and 4.4 s.

## What failed

- **Huge pages for Python's arenas.** The leader's profile is flat, and full of first touches of cold objects, so I blamed the TLB. It took 1.30 times the workers' CPU with and without them, in two runs each.
- **Batches of 4,096 inputs** gave 5,933 rounds a second against 5,303, in one run each, which is near the noise.
- **Larger entries,** of 600 openings and 750 seals, made steps of over 100 ms. They are back at 400 each.
- **I took the elections for long steps,** and shortened those first. The timers' wall time, beside their CPU time, showed that the loop was waiting for another thread.

## What was left

[Rounds in columns](rounds-in-columns.md) took these up.

- 10,000 rounds a second needs about 90 µs on the leader's interpreter. No function now has over 7%. Each round still has its own `Round`, sheet, label, command, three encodings of its seal and
  three history records, and is cold each time that it is touched. The next step is the trial's: columns for a bundle's state on the replicas, and one command for a batch.
- Inputs of 16 KiB pass through the log and then history, and ask for a snapshot every few seconds. They should be written once.
- In `many-slow-rounds.toml` no two rounds are alike, and each costs its leader about 1.5 ms, of which 0.9 is in its steps.
