# Bugs 3010 and 3011: beside idle jobs, an old count of workers was taken as whole

**Found by** two independent model testers, on 0.8.0.

**How it showed.** With no fault, beside idle jobs that each named their own version.

| Script | Before | After |
| --- | --- | --- |
| `idle_jobs_hide_workers`, 1,500 idle jobs, `quorum=1` | 5 of 40 rounds `complete` with 8 of 10 live workers | 0 of 40 |
| `idle_jobs_start_rounds_early`, 100 idle jobs | 11 of 48 inputs short | 0 of 48 |

**Cause.** A leader asked gateways to count the need of every unclosed job. Past 8 needs, a gateway rested 0.4 ms for each, and went on reporting
meanwhile. The leader then saw a round's seats as placed beside the free slots of before, and a roll of workers that lacked the newest. Only wide panels marked an old count.

**The rule.** An old count is never taken as whole, and an idle job has no count.

1. `starting/watchlist.py`: a leader asks only for the needs of jobs that have work, or have had a call in the last 10 s. A shard with up to 8 needs keeps them all, and so behaves as before.
   A job that wakes is like a new one: its call and its round wait up to 0.35 s for every gateway's count.
2. `gateway/seating/recounts.py`: during a rest, the needs whose workers have grown or had tasks are counted at once if they are few. Otherwise they are marked `is_outdated` or `is_spent`.
   No seat leaves the base on the first, and no input starts on the second. A need that no worker of a gateway meets is not counted again until one joins.

**What idle jobs' counts had been doing for us,** and what does it now:

- A lost gateway's workers were awaited for a job that woke after the loss. Gateways now count `ANYONE` while any need is left out, and all of a lost one's workers are awaited for a need that it had not counted.
- A version whose workers had just hung up was known to be returning. The first count of a need now takes its absent workers for a recent peak.
- The log records which versions are served for a job that has grades and names no version (bug 3029). **Such a job is always watched.** So it is not free: each distinct handler and tags among them is a need.
  Rule 2 keeps those right. Waking them only when some gateway's set of versions changes would make them free, and was not tried.

**Options.**

| Option | Why not alone |
| --- | --- |
| Raise `FEW_NEEDS` | A count takes tens of microseconds, so a step would grow with the jobs. |
| Mark old counts only | Every message and step would still grow with idle jobs, and 9,000 rest for 3.6 s. |
| Watch only | Hundreds of busy needs would have the same bug. |
| Count idle needs slowly, without slots | They would be too old for a call, which would have to wake them anyway. |
| Subtract the seats dealt since each count | Every need that shares the workers would be sent again in each report. A mark is sent once. |
| Report by kind of worker, and let the leader sum | There can be as many kinds as workers, and benching is by need. |

Only the chosen one was built, so the others have no measurements.

**A wrong guess.** Zeroing the room of a spent count was not enough. A head also starts once others have taken its share of slots, and it took the count's late `given` for that.
With a spent count it now waits for a whole turnover.

**Cost.** The first call on a job that was idle, on a shard with over 8 needs, takes one more entry and one round trip to the gateways. With dozens of busy needs that share workers,
inputs start only just after a count. After a node is lost for good, a waking job that has fewer workers than seats waits out its patience for workers that may not be its own.
The storm's path gains one copy of a column for each count.

**Tests.** `tests/seats/test_idle_jobs.py`, which also counts the calls in each gateway step and the bytes of each message beside 30 and 300 idle jobs of five kinds.
The simulator's workloads have `idle_jobs`, and `an_old_count_is_taken_as_whole` plants the bug: 2 of the first 4 seeds catch it.
