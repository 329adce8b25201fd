# Bug 3421: a lost round's task hid the new round of its number

**Found by** a developer, when `test_workers_and_a_relay_rejoin_with_their_credentials_but_not_with_their_tickets` failed in a whole run of CI. After a restore, a round did not seal in 90 s.

**Cause.** A worker comes back with a running task of a round that the restore lost. The gateway cancels it, and in the same frame gives it the new round that has that number.
If the task finishes just before that frame comes, the cancel does nothing, and the worker keeps the task until its result is answered. So it drops the new one as a repeat, and says nothing if the seat is the same. The gateway takes the seat for running until the deadline.

That run's logs were not kept, and 20 more runs passed. **So this is inferred to be its cause:** a bench gives the same symptom, with the finish placed in that one round trip.

| Option | Verdict |
| --- | --- |
| The worker releases a task whose ticket differs | A worker that declines a round gets no other seat in it, so a small fleet's round would still lack one. Old workers would not do it. |
| The worker replaces its old task | The old result's outcome would then be taken for the new one's. |
| The gateway takes the seat back when the lost result comes | Exact, but it must undo a hold and deal it again. Not built. |
| **A worker that brings a lost task gets no other for a second** | Chosen. Its result, if any, is answered by then. |

**Cost.** That second, for those workers, after a restore or a forced recovery.

**What is left.** A worker or link that stalls for over that second can still drop the task. So can a worker whose gateway stayed up through a forced recovery, if the new round opens within a round trip of the cancel.
The round then waits for its deadline, with that seat owed. No answer is wrong. `tests/known/test_3421_lost_task_at_its_own_gateway.py` shows the second.

**Test.** `tests/gateway/test_epochs.py` finishes the task before each of the worker's first four frames. Without the pause, the second case leaves it with no task.
