# Bug 841: a task that had raised `Retry` waited behind a later one, and sealed short beside an idle worker

**Found by** an independent model tester of workers and connectors.

**How it showed.** With two workers of one slot, `Retry(after=0.3)` ran again after 8 s, too late for its deadline. The other worker had been idle for 6 s.

**Cause.** A later input took the freed slot. A seat moves at its task's second refusal, which a task with no slot cannot meet.

**Fix.** After half a second with no slot, the worker repeats RETRYING with a fixed text, at growing gaps. The seat then moves by the usual rule. The leader neither slows the job for that text, nor shows it as an error.

**Not chosen.** To keep the slot would break the promise that `Retry` frees it. Plain repeats would have slowed a job whose provider had refused once.

**What is left.** With no idle worker the task waits for a slot, and `task_timeout` counts that wait. A periodic job's seats do not move.

**Test.** `tests/worker/test_crowded_retry.py`.

**Cost.** A node of an earlier release counts such rows as refusals, and may slow the job. A task that gets its slot just as its seat moves is cancelled, so that call is paid for twice. Speed is not measured.
