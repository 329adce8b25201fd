# Bug 153: rounds that were open in an upgrade from 0.1.0 mixed versions, or were graded twice

**Found by** an independent model tester of earlier leads.

**How it showed.** A v1 job's open round took v2's workers. In a job with no version, every key that was open was graded again.

**Cause.** A round of format 1 has no version, and was read as `"*"`.

**Fix.** A round has its job's version whenever that names one, however it was loaded. In a job that names none, such a round is told from a truly mixed one by the hash of its question,
and counts as of an unknown version, like a seal of 0.1.0. That is decided on reading, so it also mends seals that earlier upgrades made.

**Tests.** `tests/replica/test_old_rounds.py`, and `test_a_round_that_was_stored_with_no_version_has_its_jobs` in `tests/rounds/test_kept_records.py`.

**Cost.** None.
