# Bug 524: a restart of the workers opened a job's whole queue

**Found by** an independent model tester who tried public reports of other systems' failures.

**How it showed.** Workers were stopped and replaced. A job spent 933 on a budget of 200, started 92 tasks in a second at `rate=5`, and sealed 374 of 2,000 inputs short beside live workers.

**Cause.** Only free slots bounded how many rounds opened, and a round with no workers needs none. Budget and rate were tested only at the opening. The next workers then got every seat at once.

**Fix.** There are two rules.

- A round that starts short of workers has been let in for none of its vacant seats. `starting/late_seats.py` lets those go in order, as slots come free, at the rate and within the budget.
  That also covers a queue that is filled before any worker exists, a fleet that shrinks to one worker, a panel that lacks one tag, and a new leader.
- Just after a backlog loses its floor of workers, at most 32 of its rounds are open.

**What failed.** An independent model tester broke the first fix in three ways.

- A lone early worker spent the whole budget on one seat of each round, and the budget then held their other seats. Now a round that has begun finishes, and one begins short of workers only while the budget could cover that.
- A periodic job whose schedule took all of its rate never dealt its late seats. See below.
- The leader remembered that a job had had workers, so a pause or an election lifted the bound. That is now read from the log.

Another broke the second fix: a panel's free judge began every round, which the paid one then finished. A bound of 32 such rounds still passed a small budget many times over. It is gone: rounds that have begun now go first, and pass the budget by one task for each slot.
A third found that the bound had also kept such a queue from opening. The rule for restarts now does that, for a job with a budget and part of its workers.

Reading that fix showed one more case. It let in every seat of a round that had its floor. So workers that thawed or were added doubled the spend (180 on a budget of 80), and started 58 tasks in a second at `rate=12`. The rule now covers every seat that had no worker, and its share of any later waves.

That tester also found that an election just after the openings let every seat past the budget. A new leader took a seat for dealt unless the log said otherwise. It now needs evidence that it was.

**Tests.** `tests/seats/test_late_seats.py`, `test_absent_fleets.py` and `test_budgets.py`.

## What open rounds went on to spend

Later waves took no slots as their round opened. On real processes with 48 slots, a job spent 156 on a budget of 30, and 510 on 400. It now spends 54 and 420, and every round that began is `complete`.
Further attempts, a periodic job's rounds that waited for slots, and spend that came in the same entry as the next openings also passed the margin.

`starting/budgets.py` reckons the rest of a budget in tasks, at their mean price. A round begins only if all its waves fit at twice that price, and a seat is dealt only within the margin. Gateways now report their workers' slots, in link protocol 9.

- Holding slots for every wave at all times needs no price, but would run the guide's example at an eighth of its speed.
- Only holding back waves at the budget would leave most open rounds unfinished.
- A first version dealt a second attempt on the failure that carried the first one's spend. The count now includes the entry being made.
- An independent model tester found that it spoilt a periodic job far from its budget. After an election, the spend of every task that was out counted as the price of one. And the slack that suits a queued input held back a round whose deadline was running. Such a round now waits only for the margin itself.

## Long absences

After the patience and 3 s, the whole queue started, and the next workers could not reach most of it in time. Yet promise 3 lets no input wait for workers that do not exist, and only time tells which case it is.
So a job that has lost all its workers now leaves its queue unopened, and notes when each input could have started. If no worker comes within a deadline, the round opens with that start and seals short at once, as it would have then. If one comes, nothing has been lost.

That tester found two holes in this. The job forgot that it had had workers once its open rounds sealed short, and one worker of a version that no input asked for ended the wait. Both are mended, as is a third: a second spent in arrears began the deadlines again.

## A periodic job's rate

Its latest round is dealt at once, and earlier ones get what its schedule leaves of the rate. Dealing them in order would keep a job at its full rate behind for ever, and skipping starts would break its schedule.
A test that wanted 14 tasks in a second at `rate=4` was replaced.

## What is left

`tests/known/test_524_what_is_left.py` shows these.

- A queue that is filled before its job has had workers all starts, as the manual says. So does one that has work for another tag's or version's live workers.
- The noted starts are the leader's own, so an election or an update begins those deadlines again. With some workers but too few, inputs past the first 32 still wait for the patience and 3 s.
- Seats that already wait at gateways run whatever the budget. They matter only if the price has just more than doubled.

A task that raises `Retry` runs again with no word from the leader, so what it spends each time is not bounded. That was found by reading.

**Cost.** With a budget far off, 200 rounds of three waves took 12.5 s, with it or without. A round that needs a further attempt past the margin waits for a larger budget until its deadline.
A periodic job whose schedule takes most of its rate seals short some or all of the earlier rounds that had no workers. The leader's CPU for the count was not measured.
