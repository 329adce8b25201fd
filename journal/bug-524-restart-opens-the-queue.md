# Bug 524: a restart of the workers opened a job's whole queue

**Found by** an independent model tester who tried public reports of other systems' failures.

**How it showed.** Workers were stopped and replaced. A job spent 933 on a budget of 200, started 92 tasks in a second at `rate=5`, and sealed 374 of 2,000 inputs short beside live workers.

**Cause.** Only free slots bounded how many rounds opened, and a round with no workers needs none. Budget and rate were tested only at the opening. The next workers then got every seat at once.

**Fix.** There are two rules.

- A round that starts short of workers has been let in for none of its vacant seats. `starting/late_seats.py` lets those go in order, as slots come free, at the rate and within the budget.
  That also covers a queue that is filled before any worker exists, a fleet that shrinks to one worker, a panel that lacks one tag, and a new leader.
- Just after a backlog loses its floor of workers, at most 32 of its rounds are open. That lasts for the patience and 3 s.

**What failed.** An independent model tester broke the first fix in three ways.

- A lone early worker spent the whole budget on one seat of each round, and the budget then held their other seats. Now a round that has begun finishes, and one begins short of workers only while the budget could cover that.
- A periodic job whose schedule took all of its rate never dealt its late seats. Its rate no longer holds them, so they may pass it for a moment.
- The leader remembered that a job had had workers, so a pause or an election lifted the bound. That is now read from the log.

Another broke the second fix: a panel's free judge began every round, which the paid one then finished. A bound of 32 such rounds still passed a small budget many times over. It is gone: rounds that have begun now go first, and pass the budget by one task for each slot.
A third found that the bound had also kept such a queue from opening. The rule for restarts now does that, for a job with a budget and part of its workers.

Reading that fix showed one more case. It let in every seat of a round that had its floor. So workers that thawed or were added doubled the spend (180 on a budget of 80), and started 58 tasks in a second at `rate=12`. The rule now covers every seat that had no worker, and its share of any later waves.

That tester also found that an election just after the openings let every seat past the budget. A new leader took a seat for dealt unless the log said otherwise. It now needs evidence that it was.

**What was weighed.** Promise 3 says that an input does not wait for workers that do not exist, while a restart looks just like that for a moment. So inputs go on starting, and the bound has an end.
Putting unstarted rounds back in the queue when workers come would keep both to the letter, but an opening is logged and cannot be undone.

**What is left.** If the workers stay away for longer, the whole queue starts, as promise 3 asks. Those that the next workers cannot reach by the deadline then seal short. The budget and the rate still hold.
No fix keeps promise 3: until they return, such workers cannot be told from workers that do not exist, and an input's deadline counts from its start. `tests/known/test_524_long_absences.py` shows it.
It also shows a periodic job passing its rate, and open rounds' later waves passing a budget. To hold either back would leave open rounds unfinished, which the manual rules out too.

**Tests.** `tests/seats/test_late_seats.py`, and the last three in `tests/seats/test_absent_fleets.py`.

**Cost.** When workers go for good, inputs past the first 32 start up to the patience and 3 s later. A round that lacked workers, and meets a spent budget, seals short or `partial` at its deadline unless the budget is raised.
