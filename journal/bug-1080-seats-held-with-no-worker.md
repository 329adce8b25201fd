# Bug 1080: rounds that no worker had held their seats for late work

**Found by** a rerun of the script for [bug 161](bug-161-held-seats.md), whose set-up was refused.

**How it showed.** A job with a fan-out of 10,000, no workers and a `late_window` of 600 s got `Overloaded` after 2,000 of 4,200 submits.

**Cause.** It had reached its documented share of a shard's seats. No late work can come from a round that no worker had, but each stayed in memory for the whole window.
It is no regression: 0.5.0 has the same refusal, and the script passes only if its submits outrun the openings.

**Fix.** From shard format 9, a submitted round whose seats are all `unoffered` leaves memory 3 s after its seal, as one whose seats are all fresh does. A job that opens 20 million seats within that time is still refused for a moment.

**Test.** `test_rounds_that_no_worker_had_hold_no_seats_for_late_work` in `tests/rounds/test_shared_limits.py`.

**Cost.** None.
