# Bug 562: one job's large values make another's seals late, or skip its starts

**Found in** the project's own records. **It is open,** and no fix was built.

**How it shows.** A job opened 30 rounds at once, each of 64 vectors of 480 KB. A job with one seat on the same shard was told that the cluster was overloaded, and skipped a tenth of its starts. The host was busy.

**Cause.** A job is held back only once its values have piled up at a gateway, by when its rounds are open. Their entries then slow every commit. That lag is the shard's, and its window counts seats, so it cannot tell whose bytes they are.

**What might mend it.** Charge each start for the bytes that its job's last rounds had, and open few rounds of a job until one has sealed.
Sparing small jobs was [weighed before](bug-160-error-burst-stalls-leader.md). [Overdue rounds now go first](bug-561-late-seals-in-overload.md), which helps only where the wait is for a look.

**Tests.** `tests/known/test_562_large_values.py` and `test_timing.py`.
