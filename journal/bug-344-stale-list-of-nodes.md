# Bug 344: a removed node made running clients forget the real ones

**Found by** an independent model tester of the operator's tools.

**How it showed.** A node was removed while dead, and started again after its peers had been replaced too. After the cluster's next restart, 2 of 12 drivers timed out for ever.

**Cause.** A client took any node's list of nodes as the truth. While the real nodes were down, only the removed one answered.

**Fix.** A list from a node that knows no leader only adds nodes. It drops none, and changes no address.

**Limit.** Removed nodes that return together and elect a leader among themselves are still believed.

**Test.** `test_a_list_from_a_node_that_knows_no_leader_makes_a_client_forget_no_node`.

**Cost.** A client learns a known name's new address only once a leader is known.
