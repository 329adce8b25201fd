# Bug 3039: a removed node's secret signs tokens

**Found by** an independent tester, a model. **Open. No fix has been built.**

**How it showed.** A gateway-only node was removed. Its `cluster.secret` then signed an admin's token that no list showed, and that deleted a job.

**Cause.** One HMAC key both signs and checks tokens, and every node has it.

| Option | Why it is not enough, or what it needs |
| --- | --- |
| Accept only listed ids | A signature depends only on the claims, so the secret still makes the token of any listed admin, and a node's own. |
| A random part in each token, whose hash the catalog keeps | Every node would need the list before it could check anything, and forced recovery loses issues. |
| Sign with a private key that only `init`'s folder has | The likely fix. `token issue` would need that folder, each node its own signed token, and existing clusters a way to retire the old secret. |

**Test.** `tests/known/test_3039_removed_node_signs_tokens.py`, an expected failure.
