# Bug 210: the fix for bug 135 stranded draining workers' late results

**Found by** an independent model tester of the core, minutes after that fix.

**How it showed.** A job named no version, and its pool got SIGTERM with tasks running. 8 of 24 results had no outcome and were in no seal, and the drain took its whole grace.

**Cause.** Draining workers are not able, so each new round opened undecided. Late work waits for such a round's version, which never came.

**Fix.** With no able worker, a round of a periodic job, or of one with `late="carry"`, takes the version of workers that are still live. The first try was too wide: see [bug 220](bug-220-tied-to-draining-version.md).

**Test.** `test_late_work_of_a_draining_fleet_joins_the_next_round`, in `tests/seats/test_versions.py`.

**Cost.** Such a round cannot use another version's workers that come after it opens, as before the fix for bug 135.
