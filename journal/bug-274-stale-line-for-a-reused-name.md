# Bug 274: nodes went on dialling an earlier node's address for a name that was used again

**Found by** an independent model tester of the operator's tools. The last case was a lead from a review.

**How it showed.** The new node was `unreachable`, a shard was moved onto it all the same, and `node remove` of another never ended. The earlier node had been moved, or removed by an earlier release.
The other way round, a new node that was moved to the earlier one's address was never dialled there.

**Cause.** `node.toml` wins over the view, except for the addresses in `View.former`. Those are only the ones that the view knew. `node add` checked the rest against one node's settings alone.

**Fix.** No rule can tell a stale line from an operator's edit, so for a node that joined later, a dialler tries both addresses and keeps to the one that answers. The earlier node cannot answer, by bug 273's fix.
The check in `node add` is gone, since what it refused now works.

**Test.** `tests/faults/test_reused_names.py`.

**Cost.** If the wrong address drops packets, a process takes up to 3 s longer to reach that node for the first time.
