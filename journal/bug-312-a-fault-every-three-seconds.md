# Bug 312: with a node fault every 3 s, a seat stays unknown beside an idle worker

It is what was left of bug 137.

**Found by** an independent model tester of the clients.

**How it showed.** One worker, a fan-out of 1 and a deadline of 10 s, while one node after another is killed or frozen. Of about 6,500 rounds, 3 to 6 sealed `short` with
their seat unknown, and others took 8.6 s. The worker graded hundreds of other rounds meanwhile. With 6 s between faults, none did.

**Cause.** The task is lost with its gateway, and the leader is never told which worker that gateway chose. So it cannot see that the worker is back without it, and waits out the grace.
Each further lost gateway renews that, twice at most (`RENEWALS` in `seat_table.py`). On the bench the seat is dealt again after 8.8 s. The tester's own runs were not traced.

**Fix.** A renewed grace holds a seat back only if a worker is known to have taken it, or it has no attempt left. Any other seat stays in the base for as long as before,
but may be dealt again when its first grace ends. On the bench that is after 3 s.

**Wrong guess.** With no renewals at all the test passes too. But a worker whose own connection broke, and whose inventory was then cut short, was left out of a `complete` round.

**Tests.** `tests/seats/test_repeated_faults.py`.

**Cost.** A worker that got its task in its gateway's last 0.4 s, and then meets a second fault, may find that another has run the seat too. That uses no attempt.
