# Bug 3149: after a restore, a trim by age took rounds that were seconds old

**Found by** an independent model tester of the operator's tools.

**How it showed.** A restore asked rounds 1 to 3 again, in front of 4 to 9, which had settled. `trim(before=20)` expired all nine.

**Cause.** The search for the last old round was binary, and took rounds to start in order.

**Fix.** A restore notes that span in the job. The search reads each seal in such a span, and stops before the first young one. Reading every seal of the job would need no state, but can take minutes.

**Test.** `test_an_age_stops_before_a_round_that_a_restore_started_again`. The script holds.

**Cost.** A field in shard format 10. A trim by age reads the span's seals until they are trimmed.
