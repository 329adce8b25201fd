# Bug 808: a halted periodic job never sealed its withdrawn inputs

**Found by** an independent model tester of the core, in a record of clients' requests.

**How it showed.** A job with `every=` reached its budget, and was cancelled and closed. Whoever waited for a withdrawn input waited for ever. A pause did the same.

**Cause.** Only a job with no period opened withdrawn inputs out of turn. A periodic one left them to its schedule, which stands still while it is halted.

**Fix.** A periodic job that may not start opens them at once too. The entry marks them, so that the schedule stays as it is.

**What failed.** The first fix gave each the time of the last scheduled start, and so needed no new format. An independent model tester found that this can be in the future, after `start_at`. No later round then sealed.

**Test.** `tests/seats/test_halted_periodic_jobs.py`.

**Cost.** A field in shard format 8.
