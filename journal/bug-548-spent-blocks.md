# Bug 548: each spent block of a queue on disk left a row

**Found by** an independent model tester of the replicas.

**How it showed.** A closed job had 1,003 rows in history after all its 1,070 seals had expired.

**Cause.** A spent block was replaced by an empty record with no expiry, since a replica that was away could miss a drop order.

**Fix.** Such orders now [last as long as their job](bug-502-expiry-before-the-seal.md). So the empty records are dropped when the queue on disk empties, and
otherwise for each 65,536 rounds that it passes. A job keeps at most 33 orders.

**Test.** `tests/replica/test_spent_blocks.py`.

**Cost.** It holds for entries of shard format 7. Rows that 0.5.0 left go when the job next empties a queue on disk, or is deleted.
