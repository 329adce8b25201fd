# Bug 540: a worker that was away never heard of a cancel or a delete

**Found by** an independent model tester of workers and connectors. That a deleted job's late work ran on was a known issue.

**How it showed.** A worker was cut off for 20 s, or for 2 s in a cluster of 18 gateways. Its cancelled tasks ran on, spent, and held their slots.

**Cause.** Only gateways remembered a cancel, in memory and for 15 s, and bystanders were told of none. A gateway also forgot a round's tasks at its seal.

**Fix.** A gateway keeps the tasks whose rounds it does not know as open, and asks the leader about them: when a worker brings one, when their job ends, and in each new session.
The leader answers from the shard's state, once an entry has committed. A deposed leader would otherwise take a new round for one that has gone. The list of recent cancels is removed.

**Tests.** `tests/seats/test_missed_cancels.py`.

**Cost.** Link protocol 7. Such a cancel takes a commit, and waits while the shard has no leader. A gateway keeps 16 bytes for each late task until its window ends, in up to 100,000 rounds of a shard. Speed is not measured.
