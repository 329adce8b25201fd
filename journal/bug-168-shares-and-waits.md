# Bug 168: an input waited beside idle workers, or one job got every seat or start

**Found by** independent model testers of seats and of a recorded run, and by three seeds of the simulator.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An input waited 45 s and more for slots held only by overdue tasks. | A worker counted as busy until the latest deadline of any task since it was last idle, ended ones included. | For a worker that stays full and ends nothing, `gateway/seating/stuck.py` works that out again from the open rounds. |
| Of two periodic jobs with equal weights, one got 967 results and the other 0. | A job was charged for its seats as they arrived, and never let off those that expired unserved. | The dispatcher refunds them. |
| Each `update` or `cancel` cost a backlogged job one turn. | It was charged on joining its line. | It is charged when it starts a round. |
| Under overload, one job took every start. | Lines were served in a fixed order from one purse. | Lines take turns, by seats started and weight. |

**Wrong guess.** Seeds 9604, 12155 and 12252 were listed as this bug, but the last two were the checker's fault. Their rounds opened at once. The job was
then deleted before anybody read their seals, and the checker dated each opening by the deletion. It now notes when a leader proposed it.

**Tests.** `tests/seats/test_shares.py`, and those seeds.

**Cost.** While some worker is stuck, a gateway reads all of its open rounds' holds four times a second. Not measured apart.

## Later

| How it showed | Cause | Fix |
| --- | --- | --- |
| An input waited for a hung worker, for as long as a round that it had answered stayed open. | A hold outlasts its result. | `stuck.py` keeps busy workers' answers to open rounds, and leaves those seats out. |
| A wide round was `partial`, after narrow inputs had passed it. | It started once they had taken as many slots as it needed, though they were the same few slots each time. | Gateways say how long workers have ended no task. It starts only if it can do without those that have been held since it came, by tasks that could outlast its deadline. |

Waiting for every held worker, whatever its task's deadline, cut a wide job's share of the slots to a third.
`tests/seats/test_held_slots.py` shows both. A gateway now keeps 32 bytes for each such answer. The time that takes was not measured.

## Still open: a higher priority gets half of the slots

A job needs 10 of 12 workers of two slots, its tasks take 2.5 to 3.3 s, and its deadline is 6 s. It can get more in two ways, and each breaks a promise.

- It can start sooner, and wait at gateways. Its rounds that do so today take 4.7 s or more, and four of nine in one run reached their deadline.
- Free slots can be saved for it for longer than 0.75 s. But an input whose own slots are free must start promptly.

Both were then tried on the bench, for 40 s each. Neither came near the nine tenths that other shapes get.

| Change | Its share | What it costs |
| --- | --- | --- |
| None | 47% | |
| It starts whenever saving ends and it has a round open | 70% | Its slowest round took 5.9 s of 6, and nothing would hold back a job with longer tasks. |
| Slots are saved for 0.95 s | 64% | That leaves 0.05 s of the second in which an input with free slots must start. |
| Slots are saved for 3 s | 83% | That second is broken, and 16% fewer tasks run. |

So nothing was changed. `tests/known/test_168_waits.py` shows it.
