# Bug 119: after a change of CA, `node add` signed with the retired one

**Found by** an independent model tester of the guards.

**How it showed.** `node add` exited 0, but the new node had a certificate from the old CA and trusted only that, so it stayed unreachable.

**Cause.** `init_node` used the CA in the cluster's folder, which the steps for changing the CA never mention.

**Fix.** The new node trusts what the admin profile trusts. The folder's CA signs only if it is among those. Otherwise the command asks for a key and a certificate from the cluster's own CA.

**Weighed and dropped.** Refusing, as `renew` does, would leave such a cluster no way to add a node.

**Test.** The last of `tests/config/test_tls.py`.

**Cost.** None.
