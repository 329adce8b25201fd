# Bug 221: drivers that created one large job at the same time got a false `Overloaded`

**Found by** an independent model tester of the operator's tools, by reading.

**Cause.** `Leader.check_room` counted each waiting copy of the create as another job.

**Fix.** Copies of one job count once.

**Test.** In `tests/front/test_front.py`.

**Cost.** None.
