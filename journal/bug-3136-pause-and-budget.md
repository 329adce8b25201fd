# Bug 3136: after `pause()`, `update(budget=)` undid another's limits

**Found by** an independent model tester of the clients.

**How it showed.** An operator lowered one amount and added another. A driver paused its job and sent back the budget that it had read, and both changes were gone, with no error.

**Cause.** `update` took the handle's `spec` for what its caller had seen, but every change and some reads refresh that.

**Fix.** The handle keeps the budget that it last gave its caller: by `client.job` or `info()`, with its own changes since. `budget=None` still removes every name, since that is what it asks for.

**Cost.** None. **Test.** `tests/client/test_budget_changes.py`.
