# Bug 223: after a forced recovery the live count was unknown for good, and dead nodes could not be replaced

**Found by** an independent model tester of the recovery fixes, and by `test_the_last_node_grows_back_to_three`. The fix for 136 caused it, and it was never released.

**Cause.** Silent nodes that are a majority of some group were taken for the other side of a split. The view lists them until the steward removes them, and the
steward waited for a count.

**Fix.** Gateways name the recovered groups whose leaders they hear, and those groups are no sign of a split. The steward asks only for the workers in reach, so a
shard with no majority holds up no other change of nodes.

**Wrong guess.** The first fix covered only a recovery of the catalog itself.

**Tests.** `tests/faults/test_recovered_splits.py` and `tests/liveness/test_splits.py`.

**Cost.** None.
