# Bug 371: a node with a full disk passed for ready, or could not be removed

**Found by** an independent model tester of the operator's tools.

**How it showed.** `/readyz` passed on a node that could not write its log, so a rolling restart went on to the next node, and seals stopped for 7 s.
If the full node had rebooted, `node remove` waited for ever, and gave no cause.

**Cause.** A follower counted as caught up once it had applied entries in memory. And a group was changed only once every running replica was ready, even the one that was to leave.

**Fix.** A replica whose last write failed says that it waits for that. The layout takes its node to be down, and waits for no leaving replica. `node remove` reports the leaving node's own state too.

**Tests.** `test_a_node_that_cannot_write_is_not_ready` and `test_a_node_that_rebooted_on_a_full_disk_can_be_replaced`.

**Cost.** A load balancer that goes by `/readyz` sends such a node no clients, though it could serve them.
