# Bug 1004: `recover` refused because of a sound new node

**Found by** an independent model tester of the operator's tools.

**How it showed.** Two of three nodes died just as a fourth was given replicas. `recover` told the operator to mend that one first.

**Cause.** The node starts no replica until the catalog has let it found its new shard, and the catalog had no leader. `recover` takes a running node's silent replica for one that may hold data.

**Fix.** A node tells `recover` which of the groups that it was joining it has no file of.

**Test.** `tests/cli/test_recovery_beside_a_joiner.py`.

**Cost.** A field in link protocol 9.
