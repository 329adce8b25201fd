# Bug 809: a restore dropped a run's timeout

**Found by** an independent model tester of the operator's tools.

**How it showed.** A driver left `map(timeout=15)` early, and a backup was taken in that time. After the restore all 199 of its other inputs ran, and spent 204. After a restart they spent 5.

**Cause.** A backup kept the job's timeouts, but cleared the owners of its inputs, by which a timeout finds them. Bug 505's test of every field listed both, and missed that one needs the other.

**Fix.** Inputs keep their owners, as those in a queue on disk always did.

**Test.** `test_a_runs_timeout_still_stops_its_own_inputs` in `tests/seats/test_restored_rounds.py`.

**Cost.** A few bytes in a backup for each unsealed input. Its format is the same.
