# Bug 841: a task that had raised `Retry` waited behind a later one, and sealed short beside an idle worker

**Found by** an independent model tester of workers and connectors.

**How it showed.** With two workers of one slot, `Retry(after=0.3)` ran again after 8 s, too late for its deadline. The other worker had been idle for 6 s.

**Cause.** A later input took the freed slot. A seat moves at its task's second refusal, which a task with no slot cannot meet.

**Fix.** After half a second with no slot, the worker repeats RETRYING with a fixed text, at growing gaps. The seat then moves by the usual rule. The leader neither slows the job for that text, nor shows it as an error.

**Not chosen.** To keep the slot would break the promise that `Retry` frees it. Plain repeats would have slowed a job whose provider had refused once.

**What a tester broke,** before it landed. Five such rows made the offer stand, so a call was paid for twice. They no longer count, and a task makes no call within half a second of one.

**What is left.** A slot that comes free between two rows goes to a later input, if one is queued. A seat does not move with `attempts=1`, or in a periodic job. The task then waits, and `task_timeout` counts that.
To hold a slot for it needs an offer that stands, and a way for the first worker to withdraw it. `tests/known/test_841_retry_behind_a_backlog.py` shows it.

**Test.** `tests/worker/test_crowded_retry.py`.

**Cost.** A node of an earlier release counts such rows as refusals, and may slow the job. A task that has waited over half a second leaves its slot idle for up to half a second. Speed is not measured.

The first fix sent that text in version 1 of the protocol too, where an older node takes it for a refusal. It is now part of version 2, which a worker behind a relay does not speak.
