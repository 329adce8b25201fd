# Bug 320: elections under 3 s apart kept a lost task from an idle worker

**Found by** reading what bug 137's fix had left, and shown on the seats' bench.

**How it showed.** One worker, a fan-out of 1 and a deadline of 10 s. The task was lost with its gateway, and the leader then changed every 2 s. The round sealed `short` with its seat unknown.

**Cause.** A seat that a lost gateway may have given out is not dealt again during its grace, unless workers can be spared. Each new leader began that grace afresh.

**Fix.** The seat stays in the base for each new leader's whole grace, as before. But if the log has no worker for it, and it has attempts left, it may be dealt again
once the round is a grace old and the leader 0.75 s old.

**Not changed.** A seat that a worker was sent still gets a whole grace from each new leader, as promise 4 says.

**Tests.** The last two of `tests/seats/test_repeated_faults.py`.

**Cost.** After a failover, a seat that the lost gateway gave out too late to be logged may run twice, in a round that is over 2 s old. That uses no attempt.
