# Bug 529: late work skipped the next open round

**Found by** an independent model tester of seals.

**How it showed.** 533 of 7,480 waiting results went to a later round than their job's next, or were refused.

**Cause.** A gateway sent waiting results again up to 0.1 s after it heard of the round, and the leader did not know of them. A quick round had sealed by then.

**Fix.** Gateways say which jobs' results wait there, until they have sent them again. A round that takes late work does not close meanwhile, for up to 0.5 s
from its start. A gateway with few such results sends them at once.

**Test.** `tests/seats/test_waiting_late_work.py`.

**Cost.** Such a round lasts at least one round trip to those gateways. Not measured. A gateway that is over 0.5 s behind can still miss it. Link protocol 7.
