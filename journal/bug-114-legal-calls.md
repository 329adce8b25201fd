# Bug 114: legal calls stopped a shard, even past a restart

**Found by** independent model testers of earlier leads and of guards.

**How it showed.** With one node down, 90 large cancels made an entry that no follower would take. An `update` of a forgotten job, with a list nested 970 deep, crashed each replica that applied it.

**Cause.** Only inputs counted toward an entry's size. Settings were checked only if the job existed, and were logged either way.

**Fix.** An entry is bounded by its commands' encoded bytes, and a change also counts for the rounds that it may go through. A job has one change at a time on its way to the log, and a caller merges its waiting cancels.
A change of an unknown job is refused unlogged. Entries are decoded under a doubled recursion limit, so an old log with such a change replays.

**What is left.** An entry over 80 MiB that an earlier release left uncommitted still cannot be sent. That shard goes on once its third replica is back.

**Tests.** `tests/rounds/test_shared_limits.py` and `tests/replica/test_changes.py`.

**Cost.** One job's changes take a commit each. Each command is encoded twice at the leader. Not measured.
