# Bug 500: restarts alone deleted confirmed seals and keys

**Found by** an independent model tester of history and restarts, on real processes.

**How it showed.** After a clean restart the shard's newest round had no key and no contributor list, and later no seal, with no alarm. After a rolling
restart a backup lacked a seal and exited 0. With one snapshot newer than the others, two nodes stayed `recovering` for good. `recover` took crashing
replicas for gone, and started their shard empty.

**Cause.** [Bug 501](bug-501-replay-differs.md) renumbered history at a replay. Everything after that trusted the numbers:

- Rows above an election's cut were deleted, as if a recovery had given them up.
- A row that lost its number went to a negative one, which no copy and no backup reads.
- Replicas with different cuts refused each other, and nothing ended that.

**Fix.**

- Rows are cut off only across epochs. The replica's term counts too, since a forced leader can commit one entry of the old epoch before its own cut.
- Any other row that loses its number is a *stray*. Its replica offers it to the leader, which logs it again, or logs its own record of that key.
  Every replica then has it under one number, so copies and backups need no second path. A key that the log stores during the lookup is left out.
- A history that is numbered otherwise is set aside and copied afresh. What only it had is offered in the same way, and it is removed after that.
- `backup` exits 1 if it lacks a seal that cannot have expired. It keeps the file, and `--allow-missing` accepts a known loss.
- `recover` does nothing while a running node's replica is silent, unless it is given `--without`.

Copying the negative rows between replicas was the first idea. A replica cannot know when it has them all, so it could still have denied a key.

**Tests.** `tests/replica/test_mending.py` and `test_numbering.py`; `tests/upgrade/test_spoilt_clusters.py`, on clusters that 0.5.0 itself spoilt;
`tests/operations/test_missing_seals.py`; `tests/faults/test_silent_replicas.py`.

**Limits.** What 0.5.0 deleted from every disk stays lost: `backup` reports such seals, but not keys or lists. A key that only a set-aside file has
is not found until the alarm ends. A job whose `keep` was set and removed again before this release needs `--allow-missing`. One whose `keep` has since been
changed is not checked, nor is a seal's last hour.

**Cost.** Shard format 7 and link protocol 7. A mend copies the shard's whole history, and needs disk for two copies meanwhile. Nothing in ordinary running.
