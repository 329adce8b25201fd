# Bug 3038: two admins revoked each other

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** Two `token revoke` ran at once, and both tokens ended revoked, within 22 pairs. With only two admins, none was left.

**Cause.** A token was checked when its call arrived. Both calls had arrived before either was applied.

**Fix.** The catalog refuses any command whose author an earlier command in its log has revoked. That covers tokens, nodes, settings, the store, upgrades and new jobs.
Checking in the leader before it proposes would miss two commands in one entry. A shard has no revocations in its log, so it still checks on arrival, as the manual says.

**Cost.** One look at the revoked ids for each such command.

**Test.** `tests/catalog/test_service.py`. The tester's 40 pairs each left one token.
