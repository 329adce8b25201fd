# A newcomer's review

The question was whether someone new can change the two hardest parts safely. A model that had not seen the project read the README,
the manual and the source, but not this journal. It explained each part, and then tried small changes.

## How a seat gets its label

A gateway knows only facts: which worker holds which seat, and the standing of that worker's connection. It reports each changed round
as whole bitmaps. The leader keeps every gateway's last report in a `SeatTable`, beside the results and the logged attempts. A seat that
drops out of a report is in doubt until all other gateways have reported since, and until its worker's grace is over. When the leader
looks at a round, it takes unions of those sets, counts the workers that could still take a seat, and calls the pure function `label`.
Nothing stores a label but the seal.

## How overload is shed

For each entry the leader takes the worse of two lags: the median gateway's, and that of its own commits. Half a second over 0.3 s turns
the control on, with a start rate equal to the rate at which results come through. That rate is shared out by priority. Periodic jobs
skip starts, submitted inputs stay queued, and open rounds are never touched. A factor that grows while lag is low finds the way back.

## The changes that were tried

| Change | Finding the place | Did a test notice? |
| --- | --- | --- |
| Never offer a `wrong_type` failure again | Not in `labels.py`, as first guessed, but in `seat_table.FINAL_FAILURES` | No test of seats sent such a value. One does now. |
| Call a gateway lagging after 0.5 s, not 0.35 s | Easy, once the two meanings of lag were apart | Yes: one story of 497 failed, and its trace showed why |
| Leave submitted inputs a quarter of the rate, not half | The half is written in two methods, and the change to one gave them 40% | None of the 181 tests of overload did. One does now. |

## What was confusing

| Confusion | Mend |
| --- | --- |
| `docs/seats.md` used base, deal, slot and gateway before saying what they are. | It defines them first. |
| About forty private words were each defined in one module, and used in many. | [A glossary](../docs/contributing/glossary.md) |
| `rounds/leading/` has over thirty files, and nothing said where to start or who calls `label`. | The package's docstring lists the steps of an entry. |
| `label` mixed `&` and `\|` without brackets, changed three sets in a line, and listed no invariants. | Named steps, and the invariants on top |
| "Until the horizon has passed the verdict" and "greeted, which is no later" had to be decoded. | Both are spelled out, with the inequality. |
| Nothing said which of `Overload`'s ten methods decide, or how the cut and the climb enter the rate. | Its docstring names the calls and gives the formula. |
| `tending.py`, the shard's machine, Raft's member and leader, the log and the client's connection had one line each. | Each has a short theory with its invariants. |
| Seat, grace, lag, patience and label each have two meanings. | The glossary lists them. They are **not renamed**. |

## Still open

- **"Our own stall proves nothing" is not written once.** `patience.py` has it for elections and links. These each detect a stall by themselves:
  `worker/core.py`, `relay/core.py`, `relay/workers.py`, `liveness/detector.py`, `liveness/count.py`, `gateway/core.py`, `gateway/server.py`,
  `replica/server.py`, `cluster/mesh.py`, `client/connection.py`, `consensus/member.py` and `rounds/leading/presence/sessions.py`. The shared part is one
  comparison. Their thresholds run from 0.06 to 0.35 s and their remedies differ, so merging them changes timing and needs its own measurements.
- **Some cores still have their fields drained.** `consensus.Member` returns its effects, and so do the leader's entries and updates, and the
  gateway's reports. The gateway's `outbox.writes` and `connections.drops`, and the machine's `records`, are taken by their owners.
- `MOST_PATIENCE_S` names one timer in `timers.py` and another in `rounds/leading/presence/sessions.py`.
