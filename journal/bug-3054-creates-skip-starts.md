# Bug 3054: beside 10,000 jobs, creates made other jobs skip their starts

**Found by** an independent model tester, on 0.8.0. There, 1,000 creates took 17 s and several terms, and a bystander skipped about 20 starts.

**Cause.** For each create the leader went through every job to sum their loads, and for each entry with a change again, for their needs, deadlines and patiences.
It also rebuilt its table of versions from all needs after every report.

**Fix.** `starting/totals.py` keeps the loads by team and the distinct timings, and takes one job at a time. Needs are [the watchlist's](bug-3010-old-counts-beside-idle-jobs.md).
Each session keeps its versions by need as reports come.

The script then took 4.9 s, with no election and no skipped start. An entry now takes 256 changes in place of 512, since each costs the leader a little more.

**What still grows.** An entry with a change goes through the distinct timings and the watched jobs, and a create sums the periodic jobs' loads in C. At the limit of 20,000 jobs, a create counts them all.

**Test.** `test_a_create_costs_a_leader_no_more_beside_ten_times_the_jobs` in `tests/seats/test_idle_jobs.py`.
