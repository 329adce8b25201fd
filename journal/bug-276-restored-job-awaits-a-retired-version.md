# Bug 276: a job that was restored after its fleet changed version never ran again

**Found by** an independent model tester of the operator's tools. The fixes for bugs 166 and 217 caused it.

**How it showed.** A backup had rounds open for v1. The restored cluster had only v2 workers. `map` printed nothing for 40 s, and `cancel()` freed nothing.

**Cause.** The job waited without end for the version of its next input, and a cancel spares rounds that were open.

**Fix.** The wait also ends for the workers of any of the job's last 256 inputs, so a driver that has moved on ends it. After a cancel of the whole job, any version's workers do.
The old rounds then seal short, as they would have with no restore. `map` says why a restored job waits.

**Test.** `tests/rounds/test_restored_jobs.py`.

**Cost.** One more field of a job in format 4. Bug 350 made the later version wait for 30 s.
