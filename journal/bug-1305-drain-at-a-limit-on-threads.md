# Bug 1305: SIGTERM crashed a worker at its limit on threads

**Found by** an independent model tester, from public reports of other systems' failures.

**How it showed.** A worker of 32 slots was allowed 16 threads. At SIGTERM it raised "can't start new thread", exited with 1, and lost its four running tasks.

**Cause.** The signal handler started the timer that ends the grace.

**Fix.** That thread, and the one that ends a process whose output is stuck, start with the worker and wait on queues.
Catching the error would have left the grace with no end, and an alarm signal belongs to the program.

**The rest of its kind.**

- A lookup of a node's name started a thread too, so a reconnect at the limit ended the worker. It now uses the last addresses.
- A task that waited for a thread failed at its `task_timeout`. It now waits, unless every thread is held by a hung call.
- A drain hands back a task that never began as declined, so even a job with one attempt can run it elsewhere.

**What failed.** Under gevent the new threads were greenlets, and their wait hung the program before it could refuse gevent. That refusal now comes first.

**Tests.** `tests/worker/test_at_limits.py`, which also allows no new descriptor.
