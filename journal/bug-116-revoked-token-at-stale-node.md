# Bug 116: a revoked token's write took effect through a node that thawed

**Found by** an independent model tester of the guards.

**How it showed.** A request that waited at a frozen node was logged by the shard's leader, and its caller was told 401.

**Cause.** Only the front checked the token, against its own view. Its second check came after the effect.

**Fix.** The router wraps every call that it makes for a client in `OnBehalf`, with the token's id, and the replica checks that against its own view. That covers reads, changes and the catalog's commands, and nothing of it is logged.
A front batches submits by job and token, so a refusal touches no other caller. A field in each call was the first idea, and would have left out whichever call came next.
A node that is cut off from the catalog together with the shard's leader still learns only when it returns, as the manual says.

**Test.** `test_a_revoked_token_does_nothing_through_a_node_that_has_not_heard`.

**Cost.** One more decode of each routed call's envelope. Not measured.
