# Bug 804: `node add` turned a load balancer's profile into an ordinary one

**Found by** an independent model tester of the operator's tools.

**How it showed.** A profile in the cluster's folder named only a balancer. After `node add` it named the new node too, so its workers dialled the nodes' private addresses.

**Cause and fix.** The command added the node to every profile there. It now leaves alone one that names a balancer, by the same rule as workers use.

**Test.** `tests/cli/test_balancer_profile.py`.

**Cost.** None.
