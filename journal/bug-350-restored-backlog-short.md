# Bug 350: after a restore, one input for another version made the backlog seal short

**Found by** an independent model tester, as a lead. The fix for bug 276 caused it.

**How it showed.** A restored job had inputs for v1, whose workers were still starting. One input for v2, whose workers were there, opened them all at once.

**Cause.** The workers of any recent input ended the wait at once, so two fleets raced.

**Fix.** A later input's version ends the wait only once it has been served for 30 s. `blocked` and `map` say so.

**Limit.** No rule can serve both sides for ever. A job's rounds seal in order, so the later input gets its seal only after the backlog has, and with no workers those seals are short.
Bug 276 was the endless wait, and promise 3 forbids one. Its test and this limit's give the leader the same history, and want opposite things after 30 s.
Opening the later input first would not help, since its seal would still wait. Giving the backlog to the served version would break the promise to whoever named the other. An operator who needs longer restores with `--paused`. `tests/known/test_350_slow_fleet_after_a_restore.py` shows it.

**Test.** `tests/rounds/test_restored_jobs.py`.

**Cost.** A driver that has left the old version waits 30 s, once, or until the next start after that if the job is periodic. A new leader counts afresh.
