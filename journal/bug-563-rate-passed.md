# Bug 563: a job passed its rate at each election, and after each lull

**Found by** an independent model tester who checked a record of requests against the promises.

**How it showed.** With `rate=1`, two rounds of 30 tasks started 0.2 s apart after a leader was killed. With `rate=200`, the first second after a lull started 220 tasks.

**Cause.** The time of the next start was only in the leader's memory. A tenth of a second's starts could be saved up for a leader that looks late, and were also saved while there was nothing to start.

**Fix.** `starting/rates.py` begins each leader's count from the starts in the log. It also counts the last second's tasks, and starts no round while they have reached the rate.
A first try counted seats that were dealt late apart from new rounds, and a second that had both ran one task over.

**Tests.** The last two in `tests/seats/test_late_seats.py`.

**Cost.** A job at its rate may lose one look of the leader's in each second, which is up to 4% of its starts.
