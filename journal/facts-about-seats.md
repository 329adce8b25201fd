# Facts about seats, in place of guesses

This builds on [seats-as-state.md](seats-as-state.md). [docs/seats.md](../docs/seats.md) describes the result.

## The problem

At cf1cad2 the function that labels seats was pure, but its evidence was not. Six places guessed from timestamps whether a task had
arrived, and eight handled a seat that was handed back. Each check on real processes found another round that sealed `complete` without a live
worker: after a frozen relay, a relay's polite stop, or a reconnect with a large result. On that code the [search](exhaustive-search.md)
failed 339 of 27,262 pairs of faults, and the [stricter simulator](simulator.md) 29 of 987 seeds.

## The rule that changed

A seat that nobody owed used to be silent if it had ever been offered, and each guess was an exception to that. Now it **needs a worker** unless
one is known to have taken it. So whatever the cluster does not know errs toward dealing the seat again, which costs a task and never a label.

## Each question, and the options

**Did the task arrive?** None of the losers was built. Each fails a case that can be worked out on paper.

| Option | Why not, or why |
| --- | --- |
| The kernel's count of unacknowledged bytes | It says that the worker's kernel has them, and a reset discards them unread. |
| The relay's echo of the gateway's clock (cf1cad2) | It proves the hop to the relay, and not the one to the worker. |
| No acknowledgement: deal again every seat that nobody brings back | A wave of killed workers would have all its seats dealt again. They would stay in the base, and start late. |
| Tell every gateway who has come back, so that the old one knows what was lost | Exact, and free in the calm. But a gateway that is lost takes its workers' ids with it, and logging them is 4 MB a second in the storm. |
| **The worker counts its tasks, in a BEAT with every write** | Ten bytes. Older nodes ignore a BEAT's payload, and an older worker merely never acknowledges. |

The price is a second description of each round 0.4 s after its tasks leave, so that a leader which loses the gateway knows what had arrived.

**Where does the inventory go?** In the HELLO it would be atomic, but a HELLO is read before its token is checked and is limited to 64 KiB, and
a worker may hold 32,768 seats. So it follows the WELCOME as before, and the HELLO says how many rows to expect.

I first meant to hold back the horizon until it came. Then one port scanner would have made its gateway lag for every round. So there are two
times: the horizon, for verdicts, and the **greeted** time, for graces. A slow greeting delays only seats that are in a grace already.

**How is an attempt named?** I tried to do without numbers, since "a worker had it" only ever becomes true. Two cases defeated that. A seat that went
silent, was dealt again and was then lost with a gateway would be charged twice. And a gateway with a half-open connection keeps reporting a seat that
was handed back elsewhere. The number is in the top six bits of the ticket's shard field. Shortening the MAC instead would have turned a resend
across an upgrade into a refusal.

**What was kept.** The design proposed that a worker list the open rounds that it has answered, in place of `returners.py`. A worker does not know when
a round seals, so it would list every round up to its deadline: 25 in the storm, against 7 that it holds, and without bound under a deadline of an hour. The
leader already has that list, and consults it only for a round that lacks workers. So `returners.py` stays.

## Mechanisms, before and after

Counted by reading, for what bears on a label in the gateway, the relay and the leader. The detector did not change and is left out.

| | cf1cad2 | Now |
| --- | --- | --- |
| Guesses from timestamps whether a task arrived | 6 | 0 |
| Places that handle a seat that is handed back | 8 | 3 |
| Places that time a grace | 3: leases, `graces.py` and the leader | 1: the leader |
| Timers | 31 | 28 |
| Side tables | 18 | 14 |

Eight timers went: `SENT_AWAY_S`, `CROSSING_S`, `THAW_S`, `LEAST_S`, `RESUME_S`, `LINK_STUCK_S`, `UNLED_LOOKS` and `STEADY_S`. Five came: the contract's
2 s, how long a closing is kept, how long a stalled inventory is awaited, and two that only delay a report. That is a smaller fall than I expected.

## What was wrong in the first version

The simulator and the search found no wrong status in it. An independent port of the unit tests found four faults.

- **A false `complete`.** A worker came back in time, and lost its new gateway too before its inventory arrived. Its first grace had run out, and nothing began
  a second, since nobody knew its seats. Any lost gateway or cut-short inventory now renews the graces that are running.
- **The asserted budget was not the real one.** Driven through the real dialer, 88 of 2,000 ways back took up to 3.48 s, because a retry of the relay could fall due twice on the way.
  An assertion between constants checks only the model in its author's head. `tests/worker/test_ways_back.py` now drives the dialer.
- **A label depended on the order of reports.** The leader took a seat for reached when it saw it go from running to silent. The gateway now says so as state.
- **One worker could stop every grace**, by promising rows and never sending them.

The storm found a fifth. When a partition healed during a death wave, about three of 8,000 returning workers died between their welcome and their first frame.
Each held back every grace for 1.8 s. All their tasks were past their deadlines, so such a worker now promises no rows and is not awaited.

## What it costs

- Every election puts a dead worker's seat back in doubt for a whole grace, which is now 3 s under a deadline of 5 s or more.
- A worker from an earlier release never acknowledges, so when it is killed, its seats go to other workers, within `attempts`.
- In the relayed storm on three machines, one run each: 1,544 ms at p99 on 7.8 cores, against 1,481 ms on 7.1 for cf1cad2. [One node for each round](one-node-a-round.md) won that back.
