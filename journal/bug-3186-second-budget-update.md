# Bug 3186: a second `update(budget=)` dropped a cap that its caller never saw

**Found by** an independent model tester of the fix of [bug 3136](bug-3136-pause-and-budget.md).

**Cause and fix.** After a change, the handle took the whole merged budget as seen. It now takes only what it had seen, with its own changes.

**Cost.** None. **Test.** The last in `tests/client/test_budget_changes.py`.
