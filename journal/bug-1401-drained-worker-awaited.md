# Bug 1401: a seat with no worker awaited one that had drained

**Found by** a fresh seed of the simulator.

**How it showed.** For 0.75 s after a drain, each round that lacked workers had one seat `unknown`.

**Cause.** A draining worker that hangs up with a task in hand may come back with its result, so its closing has a grace. Its gateway also counted it among the workers that might take a seat.

**Fix.** Only its own seats await it.

**Test.** `tests/seats/test_missing_workers.py`.
