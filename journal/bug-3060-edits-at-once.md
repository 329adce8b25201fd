# Bug 3060: `node add`, run twice at once, spoilt the profiles

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** Six adds at once left profiles that lacked nodes. `renew` then passed over those, and exited 0.

**Cause.** Each command read every profile and wrote it back, with no lock, through one draft's name.

**Fix.** `node add`, `node remove` and `renew` hold a lock on `DIR/.editing`. The folder's own lock cannot serve, since `up` holds it for as long as it runs.
`remove` lets go before it waits for the node to leave.

**Test.** `tests/cli/test_edits_at_once.py`. The tester's ten sets of six held.
