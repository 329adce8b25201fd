# Bug 1122: the JavaScript worker lost its seats behind a load balancer

**Found by** an independent model tester of the clients and connectors.

**How it showed.** With five nodes behind one address, a frozen node kept the worker away for up to 4.2 s. A round with `quorum=1` was `complete` without it.

**Cause.** The worker first dialled the nodes' own addresses, which it could not reach. The protocol's page lacked the rules for a balancer that the Python worker follows.

**Fix.** Both now have them: dial nothing else, race connections after a silence, and outlast a stale backend's refusals.

**Test.** `tests/worker/test_javascript.py`.

**Cost.** With one address and a bad token, it dials 20 times before it exits.
