# Bug 109: a node served another cluster's history as its own

**Found by** an independent model tester of storage.

**How it showed.** With another cluster's `data/history`, a node gave that cluster's seal as round 1 of its own job.

**Cause.** Unlike the log's records, the history file and `data/clock-N` named no owner.

**Fix.** Both name their cluster and shard, and another's stops the replica and is left as it is. `restore` writes the new cluster's. A file of an earlier release takes the name of the first replica to open it.

**Test.** Another cluster's file in `tests/replica/test_healing.py`, and another shard's in `tests/replica/test_anchor.py`.

**Cost.** History's format is 2, and the clock's is 4. Earlier releases refuse the first.
