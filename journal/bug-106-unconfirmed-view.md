# Bug 106: a backup left out whole shards, and `node remove` returned early, by a cut-off node's view

**Found by** an independent model tester of the operator's tools.

**How it showed.** About one backup in four exited 0 with 6 jobs of 8. `node remove` said that a node which held a replica could be switched off.

**Cause.** `DescribeCluster` answers from the node's own view, however old. Backups, `node add`, `node remove` and the list of jobs trusted it.

**Fix.** They now use `ReadView`, which goes through the catalog's log. `DescribeCluster` stays local, since `connect` and `status` must work with no majority.

**Test.** `tests/front/test_stale_fronts.py`: the node with an old view, and the shards that a backup reads.

**Cost.** Those calls need the catalog's majority, and cost it one entry. An open dashboard costs one a second.
