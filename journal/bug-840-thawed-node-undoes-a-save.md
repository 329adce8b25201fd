# Bug 840: a thawed node rolled a seat's saved state back

**Found by** an independent model tester of workers and connectors.

**How it showed.** A worker left a frozen node, went on saving elsewhere, and drained. Its successor saved step 1000. The node thawed, and the next worker got step 19.

**Cause.** The gateway read the old connection, and dated its saves by that reading. The shard compared serials only with those of the last worker that had saved.

**Fix.** After a freeze that is long enough for workers to hang up, a gateway dates what it reads on their old connections by the freeze's start (`gateway/presence/backlog.py`).
The leader also remembers the last serial of each worker whose state was replaced, which covers a save that the network held.

**Guessed wrongly.** The freeze was first looked for in each shard's queue of notes. That sleeps while its shard is idle, and hears of a worker's new connection too late.

**What is left.** Those serials are not logged. A save that the network holds past both its successor's save and a failover, on a connection that the gateway still takes for live, is not covered. It has not been seen.

**Test.** `tests/seats/test_stale_saves.py`.

**Cost.** No format changed. Speed is not measured.
