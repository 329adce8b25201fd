# Bug 808: a halted periodic job never sealed its withdrawn inputs

**Found by** an independent model tester of the core, in a record of clients' requests.

**How it showed.** A job with `every=` reached its budget, and was cancelled and closed. Whoever waited for a withdrawn input waited for ever. A pause did the same.

**Cause.** Only a job with no period opened withdrawn inputs out of turn. A periodic one left them to its schedule, which stands still while it is halted.

**Fix.** A periodic job that may not start opens them at once too. Each takes the time of the last scheduled start, so the schedule keeps its phase.

**Test.** `tests/seats/test_halted_periodic_jobs.py`.

**Cost.** None: entries apply as before.
