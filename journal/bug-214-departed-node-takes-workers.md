# Bug 214: a node that had left took workers again

**Found by** an independent model tester of the operator's tools.

**How it showed.** After `node remove` had returned, 10 of 40 new workers joined the node, and `status` showed them nowhere.

**Cause.** A gateway closed while its node was `leaving`, and opened again once the view no longer had it.

**Fix.** It stays closed when the view lacks its node.

**Test.** `test_a_node_that_has_left_takes_no_workers`.

**Cost.** None.
