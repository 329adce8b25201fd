# Bug 119: after a change of CA, `node add` signed with the retired one

**Found by** an independent model tester of the guards.

**How it showed.** `node add` exited 0, but the new node had a certificate from the old CA and trusted only that, so it stayed unreachable.

**Cause.** `init_node` used the CA in the cluster's folder, which the steps for changing the CA never mention.

**Fix.** The new node trusts what the admin profile trusts. The folder's CA signs only if it is among those. Otherwise the command refuses, until it is given the new CA or a certificate that the new CA has issued.

**Wrong guess.** The first fix wrote the folder with no certificate and said so. That still exited 0 with a node that could not start.

**Test.** The last of `tests/config/test_tls.py`.

**Cost.** With a CA of their own, operators now give the certificate before `node add`, and not after.
