# Bug 219: `update(every=)` started a job an hour before its `start_at`

**Found by** an independent model tester of the core.

**Cause.** A new period pulled the next start in to one period from now. That is meant for a start that the old period gave.

**Fix.** A job notes that its driver chose the next start, and a new period leaves that alone.

**Tests.** `tests/rounds/test_chosen_starts.py`.

**Cost.** One more field of a job, in format 4.
