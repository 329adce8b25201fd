# Bug 188: a stream could not be resumed from round 1,000,000,000 on

**Found by** an independent model tester of how the system meets outside software.

**How it showed, and cause.** `Last-Event-ID` took nine digits for each number, though rounds and job ids go to 2^32. Ten got a 400.

**Fix.** It takes any number under 2^32. The manual now also gives two facts that the same tester missed in it: a CA of your own
needs a key usage from Python 3.13 on, and some JSON readers round integers past 2^53.

**Test.** `tests/web/test_api.py`, where it resumes a stream of a job that was made again.

**Cost.** None.
