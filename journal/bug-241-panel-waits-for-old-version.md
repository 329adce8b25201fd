# Bug 241: the fix for bug 142 made calls hang in a panel's roll-out

**Found by** an independent model tester of the fixes to seats and keys.

**How it showed.** One pool had stopped its v1 workers, and another had not. `map`, `submit` and `seal(key=)` of graded keys all timed out.

**Cause.** v1 counted as lately at its floor by all of its workers together, but as not served by each tag's floor. So it seemed for ever to be on its way back.

**Fix.** Both counts apply each tag's floor.

**Test.** The last of `tests/seats/test_versions.py`.

**Cost.** None.
