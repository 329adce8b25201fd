# Bug 868: closing a client could hang under gevent

**Found by** a test that timed out once on a crowded machine. Its driver then hung in 7 runs of 178.

**Cause.** The client's thread set a future as its last act, while the closing greenlet could be waiting for that future's lock. As inferred, gevent leaves the wake-up to a hub that ends with the thread.

**Fix.** The closer looks at a plain flag. The driver then hung in none of 283 runs.

**Test.** `tests/client/test_closing_under_gevent.py`, whose program hung in 6 runs of 6 without the fix.

**Cost.** A close takes about a millisecond longer.
