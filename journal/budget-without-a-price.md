# A budget's bound needs no price

**Problem.** A job was to pass its budget by at most a task for each slot. The leader reckoned the rest of the budget in tasks, at their mean price, and dealt that many.
When the price jumped, seats that waited at gateways ran at the new one. And a task that spent and then raised `Retry` ran again with no word from the leader: one slot spent 43 on a budget of 2.

**Rules.**

1. No more tasks are out than slots. Once the budget is gone, a task that ends stays counted.
2. That count is in the log. Without it, a new leader must either allow the margin again or leave every open round unfinished.
3. A run that has spent asks for a **permit** before it runs again. That is a spend of nothing, whose answer follows all earlier spend and says whether budget is left.

The recent price, the estimate of earlier leaders' tasks, the sampling of rounds and the price in each deal are gone.

**Options.**

| Option | Result |
| --- | --- |
| Only cap the tasks that are out, as a trial patch did | It lost 11% with tasks of 0.3 s. Past the budget it still dealt by price, and `Retry` had no bound. |
| No price anywhere: hold slots for every wave of a round | Not built. The guide's example would run at an eighth of its speed. |
| No price anywhere: stop all waves at the budget | Not built. Most open rounds of a job with waves would be paid for and unfinished. |
| A mean price that only decides how many rounds begin | Chosen. A wrong guess leaves a round waiting, and never passes the bound. |
| A task with no budget hands its seat back | Not built. With `attempts=1` or no other worker the seat would be lost, and its round could be `complete` without it. So it keeps the seat, and asks twice a second. |
| Hold each result until its spend is confirmed | Not built: a commit more for each task. The two already travel in one write. |

**What each gains.** With four slots, a budget of 6 and a spend of 1 before each `Retry`, workers of 0.8.0 spent 107 to 153 against these nodes. Async, threaded, isolated and command workers now spent 6 to 9, directly or through relays.
With a jump from 1 to 100, rule 1 keeps to 12 tasks on 12 slots, through eight elections.
With the leader's node killed just before a budget of 20, six slots spent 24 or 25 in eight runs. The simulator's paid work passed 400 seeds, in most of which the budget ran out.

**Wrong guess.** A seat that moves after `Retry` seemed to cost nothing, since its first worker is recalled. Real processes then spent up to 11, where the bound is 10: with a wait of 10 ms, both workers ran it.
A move now needs room, and counts twice for a second. Room is kept for it, or a worker that is refused everything could gather all the tasks that may be out. No seat moves once the budget is gone.

**Cost.** On the bench, 158 tasks of 0.3 s ran where 176 did with no budget. On three nodes that shared three cores of a busy host, with 48 slots, once each:

| Seconds for | No budget | A budget | 0.8.0, no budget | 0.8.0, a budget |
| --- | --- | --- | --- | --- |
| 250 rounds of 4 tasks of 0.3 s | 8.7 | 8.8 | 7.9 | 7.8 |
| the same in two waves | 8.4 | 8.3 | 10.1 | 10.1 |
| 48 rounds of 4 tasks of 2 s | 10.1 | 10.4 | 8.6 | 10.3 |
| the same in two waves | 10.8 | 12.9 | 10.9 | 12.8 |

The host's noise is larger than the rule's cost there. The last row is the slow start of a job with waves, which is unchanged.

The margin no longer stretches when tasks look cheap. With log-normal prices, 3 of 100 seeded runs left a round waiting for a larger budget, from 1. A slack of 3 in place of 2 left 2, and took 37% longer to reach the budget.
A worker that is lost just as the whole margin is in use also leaves its rounds waiting.

**Outside the bound.** The manual states the first two.

- A worker from before 0.9.0 asks for no permit. So once its spend finds the budget gone, its gateway cancels each of its tasks that rests, and the seat stays owed (bug 2005).
  On real processes, four slots of 0.8.0 spent 8 of a budget of 6 with waits of 0.2 s, and 16 with waits of 10 ms or none. Giving such workers no budgeted job would have stopped all those that never retry.
- A task that outlives its round, or whose worker is silent, is not counted as out. With a quorum of a quarter and threads that ignored their cancels, 12 slots still spent only 51 of 40.
- By reading: a relay that changes node resends results before its workers resend spend, so a deal may come between the two. It has not been seen.

**Tests.** `tests/seats/test_budgets.py`, and `tests/sim/system/test_paid.py`, which catches a worker that asks for no permit.
