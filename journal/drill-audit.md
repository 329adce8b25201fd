# An audit that gives the coordinator no excuses

## The problem

0.1.0 passed every drill, and yet sealed rounds `complete` without workers that were alive and at work. The audit asked for a seat to be
owed only if its worker had been on one healthy connection for 2 s, and had had the task for 0.3 s. It then forgave two more seats
and 2% of the fan-out. So any worker that was moving, reconnecting, or behind a gateway under a fault could be dropped unseen. So
could 42 seats of 2,000, where only about 200 are still owed at the seal, and two seats of a panel of ten.

## What replaced it

The rule is turned around. A worker that runs unmuted is *due* at all times, less one exception: it has been without a healthy
gateway or relay for longer than promise 4's grace. [docs/drills.md](../docs/contributing/drills.md#seats) has each bound. They were written from
the promise, before the code that keeps it.

| Choice | Other options | Why |
| --- | --- | --- |
| Forgive 2% of the seats that the living hold, rounded down | None at all; the old allowance | Promise 6 permits a wrong suspicion, so a large round may have one. With `quorum=1` the seat that is dropped is the last one, and any fixed allowance hides it: the false seals below lack one to three seats. |
| Count a grace from the earliest moment that the fault could have begun or ended, and an excuse until the latest | One time for each | The drill knows when it started a node, and later that the node answered. The first would accuse falsely as the end of an excuse, and the second as the start of the 3 s. |
| Judge unoffered seats once all jobs are audited | Ask the cluster who is benched; have the fleet count strikes | The first takes the server's word, and the second repeats its logic. Any job's missed round can bench workers, so the seats that such rounds left open bound their number. |
| Take a relayed worker's node from the Welcome that follows each switch | Excuse every relayed worker during any node fault | That would have been the old excuse again, for the whole fleet. |
| Starving excuses no seat and no count | Treat a long stop as a pause | A starved gateway is still there, and `unknown` is always an honest answer. |

A seal gives counts and not seats, so one seat wrongly owed can hide one wrongly dropped. A task that a worker never read leaves no record.
Across machines the drill does not know which node a fault hit. The simulator has none of these limits.

## What it found in 0.1.0's seat protocol

Each row is one run at `d82e487`, which still had that protocol, on a machine with other work. The same records were audited by both rules.
The old rule is that of `3cd8402`, which already knew of starving and of short moves.

| Scenario | Old rule | Living workers' seats dropped | Waiting seats dropped | Over three attempts | For example |
| --- | --- | --- | --- | --- | --- |
| `storm-small` | 0 | 2 | 0 | 0 | 0.14 s after the leader's node was killed: 14 owed, where the living held 20 |
| `every-fault` | 0 | 16 | 2 | 1 | After all nodes restarted: `complete` with none owed, where the living held 5 |
| `starved`, at 0.2 | 23 | 23 | 1 | 0 | 108 owed, where the living held 440 |
| `slow-judges` | not run | 34 | 0 | 5 | `complete` on 9 of 10, at each kind of failover |

`slow-judges.toml` was added because the other scenarios barely reach the new rules. Their slots are unlimited, so no seat waits, and their
deadlines of 2 s give a grace of 0.2 s. It takes two cores.

## What it found in the new one

At `7e6054f`, and with relays at `66f8333`, `storm-small` and `every-fault` passed. `slow-judges`, `starved` and `storm-machines` did not.

| Seen | Cause |
| --- | --- |
| `complete` on 8 or 9 of 10 during a node's freeze, in both runs of `slow-judges` | Rebalancing sent workers to the frozen node. The dial took 1.2 s to fail, and their seats were silent after 0.75 s. |
| A live count short by one gateway for 5 s | That gateway ran for 15% of each 1.5 s. Its workers were left out, where the count should have been `unknown`. |
| Up to 441 living workers' seats silent, with nodes at 15% of their CPU | Not traced by the drill. The machine was overloaded as well. |
| A silent seat that no worker ever had, with no fault in force | A relay changed node while the task was on its old link. |
| A count short by one relay for 0.2 s | The same change of node. |

The last two were gone at `31f1c8d`, and the first three at `247f353`, in one run of each scenario. In that run of `starved`, at a load average of 41
on 32 cores, 45 seals were over a second late and two starts were skipped with no node starved. With relays, at a load average of 26, it kept every promise.

I had expected the rule on seats that never had a task to be too loose to fire, since it allows one for every worker that was unsteady.
It found the fourth row, because a relay's switch makes no worker unsteady.

## Where the audit was wrong

- It took an input that was submitted without a majority for overdue, and wanted its seal within 1 s of the majority's return. That round only starts
  then, and has its whole deadline. The error is as old as the audit, and showed when such a round first took 1.05 s.
- `recovery_ms_max` was 8 s in `every-fault`. A round that opened just before one fault, and was spoiled by it, was charged to the fault before.

## Three allowances that were taken back

| Allowance | What it hid |
| --- | --- |
| 2% of the seats that the living hold | At the storm's size that is about four seats, and a round seals at the first moment that its quorum is met, so four are enough to make it `complete`. A wrong suspicion of an unmuted worker now counts as a violation. |
| Skipped starts were left out of the times | Shedding after a node fault removed the slowest rounds, and so improved the p99. |
| 0.1 s after a Welcome, for a worker to name its seats | Promise 4 now says that a worker which is back in time keeps its seats, however long the cluster then takes. |

The rules on graces, attempts and benching were brought to the promise's new wording at the same time. One gap remains. The fleet records a Welcome and not the Hello before it,
so a worker that knocked in time and was greeted late is taken to have outstayed its grace.

## Does it catch a planted fault?

`tests/drill/test_seats.py` plants each kind in a written-out record. Three were also planted in the server at `5023fde`, one line each,
and `slow-judges` was run once on each. These are violations of promise 4. The fault in rebalancing was still there.

| Planted | Violations |
| --- | --- |
| Nothing | 2, both in the freeze |
| A lagging gateway's seats are not unknown | 4, at least three of them while the gateway was starved |
| A seal calls waiting seats unoffered | 4 of that rule, and 1 in the freeze |
| No 3 s for workers after an outage | 24 |

## Hosting relays

A real signal would be the most honest way to kill or freeze a relay, but machines die one by one and a storm has a thousand. So up to 80
relays share a process, each with its own links and batches, and are harmed in place. They share none with workers, whose CPU could not
be told from theirs. A stall of such a process was at first recorded as a fault of all its relays, which excused a relay
for stalls in its own code. It now excuses a relay only as far as the kernel's count of time spent waiting for a core, and the other relays' steps, explain it.
Excusing nothing would blame the product for a busy machine. Excusing all but the process's CPU time would hide a call that blocks. Neither was built.

A starved node is stopped and continued by a thread. At first the drill listed the node's processes beforehand, which on a busy machine made
the three nodes of one event start 1.4 to 2.7 s late. Stopping a whole node needs no list.
