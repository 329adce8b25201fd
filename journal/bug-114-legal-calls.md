# Bug 114: legal calls stopped a shard, even past a restart

**Found by** independent model testers of earlier leads and of guards.

**How it showed.** With one node down, 90 large cancels made an entry that no follower would take. An `update` of a forgotten job, with a list nested 970 deep, crashed each replica that applied it.

**Cause.** Only inputs counted toward an entry's size. Settings were checked only if the job existed, and were logged either way.

**Fix.** An entry is bounded by its commands' encoded bytes, and a change also counts for the rounds that it may go through. A job has one change at a time on its way to the log, and a caller merges its waiting cancels.
A change of an unknown job is refused unlogged. Entries are decoded under a doubled recursion limit, so an old log with such a change replays.

An earlier release may have left an entry of over 80 MiB in one log, which no link would carry. So a link between two replicas takes a frame of any size,
and its backlog has room for one such frame. The leader may be deposed while the entry travels, but the follower has it by the next election.

**Tests.** `tests/rounds/test_shared_limits.py`, `tests/replica/test_changes.py` and `tests/faults/test_oversize_entry.py`.

**Cost.** One job's changes take a commit each. Each command is encoded twice at the leader. Not measured.
