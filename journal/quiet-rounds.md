# Quiet rounds: many small rounds on one leader

## The problem

Slow judges and small panels keep tens of thousands of rounds open. With 40,000 slots, `map` sealed 76 to 82 rounds a second where the fleet could do 645, and
leaders lost elections with no fault. One job's instant rounds ran at 1,900 a second, for 550 µs of the leader's time each. The work itself (four hashes, 1 KB and three
values) needs about 10 µs.

A profile of the pure cores, on a fake clock, showed no hot spot. It showed that every round went through the whole of promise 4: a seat table of about 35 objects, two or more
looks, and a share of each of three gateways. With 8,400 rounds open, a new leader's first step took 241 ms, the start of a snapshot 114 ms and a garbage collection over a second.
Followers wait 130 ms.

## The options

| Option | Leader's µs a round | Verdict |
| --- | --- | --- |
| One seat table for the rounds that an entry opens, known to gateways too | 333 from 558 alone; 85 with history in blocks, commands in columns and batches of 2,048. It reached 10,645 rounds a second. | A trial. It had no second tries, panels or snapshots, since candidates are counted by round. Jobs that open one round at a time gained nothing. |
| Share immutable tables among rounds with the same story, and cache each change | Not built | Zones and the order of reports make too many stories, and a miss costs more than today. |
| **Keep no table until a round needs one** | 119 from 545, with the changes below | Built. |

Those last figures are of the pure cores, with 90 workers, fan-out 3 and tasks of 2 to 6 s, on a busy host.

## The decision

A small round whose seats went to their first workers is **quiet**. The leader keeps its deal, its fresh seats and each gateway's last report. Any other news, a quorum short of
all its seats, or a timer **wakes** it, and those few facts are replayed into an ordinary `SeatTable`. So there is one engine, and no rule about labels is written twice. A report
counts as plain only if it equals one built from the plain fields, so a field that is added later wakes the round. `tests/seats/test_quiet_rounds.py` runs each story both ways, and compares logs and seals.

| Change | What it gained |
| --- | --- |
| Quiet rounds, and one draft for those that end with every seat fresh | Proposing 328 to 58 µs, and hearing reports 50 to 7. It includes admitting many inputs at once. |
| Opening and sealing in runs; no ledger for a round whose seats were all fresh | A follower 77 to 39 µs, and a quarter fewer rows of history |
| A small round with a deadline of 12 s or more goes to one gateway | Gateways 344 to 128 µs, against 271 where there are too few workers for it |
| A new leader takes over 1,000 rounds an entry, the nearest deadlines first | Its first step 241 ms to 2, with 21,000 open |
| A snapshot's thread reads the rounds, and the loop keeps a copy of each that it changes meanwhile | Its start 114 ms to 8 |
| A large heap is searched only once it has stayed doubled for an hour | No collection of a second |
| Running rounds' inputs go to history when a job is short of room, and are read back for a second try | 64 MiB no longer limits a job to 14,000 prompts of 4 KiB |

These were not measured one at a time: each row gives the part of the profile that it changed.

## On real clusters

These are single runs of `tools/slow_judges.py` and of `map` with instant workers, on three nodes on one 32-core machine. Some shared it with another run. The earlier figures are from other days.

| Load | Rounds a second | Also |
| --- | --- | --- |
| 13,333 open, read as they finish | 645 of 645, from about 80 | No election. From last result to reader, 0.03 s at the median and 0.08 s at p99. |
| 100,000 open | **About 2,500 of 5,000** | 4 and 9 elections in two runs with no fault, and answers 23 s late in the second |
| 60,000 open, with the leader killed | 2,791 of 3,000 | Only that election. Other jobs' slowest round took 0.8 s, and **9 of their starts were skipped**. |
| Instant rounds | 3,700 alone and 2,900 on the shared machine, from 1,900 | **The aim was 10,000.** |

`many-slow-rounds.toml` **still fails**, on a host that was short of CPU. It used 6.1 cores of 4 allowed, from 8.3, and skipped 0.5% of starts, from 5 to 10%. It also missed its bounds on
overdue seals, failover and unknown seats. Inputs of 16 KiB were not measured.

## What went wrong on the way

- **The pure cores flattered it.** Real leaders spend 220 to 280 µs a round. History takes about 45, intake and links about 35, and the rest is the same code on a cold cache.
- **A snapshot at full speed halved the loop's,** since both need the interpreter. Elections began near 128 MiB of log, so I blamed it, and its thread now rests between pieces. That did not end them: see the second row below.
- **Looks at waiting seats had a second job.** They made the leader measure a gateway's lag every 20 ms, and not every 40. Without them a lagging gateway was trusted sooner, in 4 seeds of 8. The leader now keeps that pace while any seat is untried.
- **Raising a limit changes what an old log means,** since replicas refuse commands as they apply them. Each raised limit keeps its old value for entries of format 4.

## What was left

[Bundles](bundles.md) took up most of this.

- 10,000 rounds a second needs the trial's other half: one sheet, one record and one order to a gateway for each bundle. A round still costs three rows of history and its own messages.
- A leader that is offered more than it can seal falls further behind. One suspect is `FullRounds.seal`, which goes through its whole backlog for each entry: 35 ms at 70,000.
- A queue is in memory, and holds 30,000 inputs, since cancelling or deleting goes through it in one step.
- A gateway still keeps an object for each open round, and describes them all to a new leader.
