# Bug 101: `recover` went by what one node happened to see (the survey)

**Found by** an independent model tester of recovery.

**How it showed.** Run through a cut-off node, or one that was upgraded alone, it wiped a healthy group's seals: 15 of 15.

**Cause.** The command went to one random node, whose front forced every group in which it heard no leader.

**Fix.** This is the operator's side; the replicas' consent has its own entry. `cli/recovery.py` asks every node of the profile and of each view,
up to three times. It leaves alone a group that any node sees led, and stops at a node that answers but refuses. Each order names the replicas that nobody saw.
A frozen node, and another cluster's, count as gone. Under TLS another cluster's node looks like one with a bad certificate, so `--without` lets the operator say so.

The catalog is handed the best view that any node has, or it would drop a healthy shard that only a lost entry laid out. A replica that this view
has moved away, but that is all there is, is put back as retiring, so that it is not swept.

**Test.** `tests/cli/test_recovery_plan.py`, and the cut-off node and the other release in `tests/faults/test_lost_nodes.py`.

**Cost.** 2 s more when anything is missing, and up to about 15 s with frozen nodes (from the time limits; not measured).
