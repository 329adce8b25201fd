# A fleet that returns to thousands of open rounds

## The problem

500 periodic jobs with a deadline of 30 s lost their whole fleet for 30 s. A job with workers of its own then went 6 to 8 s without a seal.

I guessed that the cost lay in keeping 7,500 empty rounds open, or in sealing them at their deadlines. Neither was so: through the loss, a
leader used under a third of a core. The stall began when the fleet came back, and had two causes.

**Every round was dealt in a few steps.** An entry looked at 1,000 changed rounds, and at any number whose timers had run out. At 160 µs a look,
a step took 160 to 220 ms, and followers wait 130 ms. The next leader had to look at every round too, and was deposed in its turn.

**Gateways described every round at once.** Each worker that joins changes every round that is queued at its gateway, and a new leader is
told of all of them. Six gateways each sent up to 1,000 rounds in a report, and reports without limit. The leader read for up to 275 ms between two beats.

## What was built

- An entry looks at rounds for 25 ms of CPU time. Jobs take turns, so a job with one round waits for one look at each other job at most.
  A job's overdue round goes first in its turn. A run of rounds that were waiting for an earlier seal counts against the same time.
- A gateway describes 200 rounds and then waits for an update, which a leader sends only at the end of a step.

## Figures

Three nodes and 100 workers on one shared machine. The bystander's period is 1 s, so a gap of 1 s is perfect. Each figure is one run.

| | Bystander's longest gap, s | Elections after the loss | Load average |
| --- | --- | --- | --- |
| Before | 3.1, 8.6 | Many | 16, 37 |
| Looks bounded | 1.2 to 2.2, in nine runs | 0 to 12, or more | 16 to 73 |
| Reports bounded too | 1.3, 1.2, 1.3 | 0 | 11 to 26 |
| The same, on one shard, with the fleet frozen in place of killed | 1.9 | 0 | 22 |

## Options that were not built

| Option | Why not |
| --- | --- |
| A lower fixed count of looks | A look costs more with more gateways and wider rounds, so no count suits both small rounds and large clusters. |
| Step the replica between two reports | It would judge its followers and gateways silent while their messages lay unread. |

## What remains

With 2,500 open rounds on a shard, a full collection of garbage takes 100 to 160 ms, and a new leader takes 60 to 120 ms to inherit them.
Either can cost an election. A gateway that is dealt thousands of small rounds at once takes up to 170 ms for one dispatch, since that is
bounded by frames and bytes and not by rounds. While the backlog drains, looking again at the waiting rounds takes most of a core.
