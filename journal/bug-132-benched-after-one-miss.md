# Bug 132: one missed deadline benched healthy judges, and votes were complete with the wrong winner

**Found by** an independent model tester of seats and statuses.

**How it showed.** One input was too long for two judges of five. In the next batch of 20, sent 5 s later to idle workers, 16 votes were
`complete` on three judges, with the wrong winner.

**Cause.** After a miss, each further task was a strike if the worker had any task at all. The second, third and fourth tasks of a burst
each found it busy with the one given a moment before. Also, a job with `version="*"` had a card of its own, which a good result for a named
version did not clear, nor the other way round.

**Fix.** A further task is a strike only at its own deadline, and only if the worker is heard and has ended no task since it got that one
(`Benching.end_trials`). A good result clears each card that may be for the same version.

**Wrong guess.** Forgetting the miss once the overdue task ends is not enough. A task that cannot be cancelled, or whose cancel is still on its
way, leaves a healthy worker just as open to the next burst.

**Tests.** `tests/seats/test_benching.py`: `test_one_missed_deadline_does_not_bench_a_worker_in_the_next_burst`, and the two after it.

**Cost.** A worker that really hangs is benched one deadline later than before, and takes tasks meanwhile. Not measured apart.
