# Bug 1020: sound workers were benched, and later votes were complete without them

**Found by** an independent model tester of the core. In the first two cases, 18 votes of 18 had the wrong winner.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A relay paused for 1 s with six rounds' tasks. | A task counted as on time if its gateway had written it in the first quarter of the deadline. | A missed deadline is no strike if, since the round's start, the shard had a fault, the gateway stalled before dealing, or the worker was moved, cut off or behind a lagging link. |
| One job's `task_timeout=0.5` benched judges for a job with none. | A timeout is a failure, and those counted in any job. | Failures under a timeout count only under the same one. |
| A good result ended no benching after its worker had changed nodes. | A gateway knew a job's handler only if it had dealt that job's seats. | An unknown job's good result clears all of that worker's strikes. |

**What a tester broke,** before it landed. The timeout was at first part of what tells pools of workers apart. Jobs that differed only in it started on the same slots, and 9 rounds of 12 were short.

**Left as it is.** A `Retry` whose wait does not fit its deadline is still a failure for every job. It is a strike only where other workers answered, and such a worker is also benched when its seats have to move.
A relay's pause that is too brief to make its link lag is not seen.

**Test.** The last five in `tests/seats/test_benching.py`, and `tests/relay/test_strikes.py`.

**Cost.** Link protocol 9. A hung worker is benched later during faults, and a broken one must earn its strikes under each timeout.
