# Bug 312: with a node fault every 3 s, a seat stays unknown beside an idle worker

**Open.** It is what is left of bug 137.

**Found by** an independent model tester of the clients.

**How it shows.** One worker, a fan-out of 1 and a deadline of 10 s, while one node after another is killed or frozen. Of about 6,500 rounds, 3 to 6 sealed `short` with
their seat unknown, and others took 8.6 s. The worker graded hundreds of other rounds meanwhile. With 6 s between faults, none did.

**Cause.** The task is lost with its gateway, and the leader is never told which worker that gateway chose. So it cannot see that the worker is back without it, and waits out the grace.
Each further lost gateway renews that, twice at most (`RENEWALS` in `seat_table.py`). On the bench the seat is dealt again after 8.8 s. The tester's own runs were not traced.

**Tried.** With one renewal, the bench's seat is dealt after 6 s. With none, the test passes, and so do 57 tests in `tests/seats` about lost gateways and graces, since the seat now stays in the base
while it is adrift. That was not kept: a worker that is still on its way back could then lose its seat to another, at the cost of an attempt, and there was no time to run the simulator or real nodes on it.
It is the first thing to try next. A narrower way, not tried, is to drop the renewals only for seats that no worker is known to have taken.

**Test.** `tests/known/test_312_repeated_faults.py`.
