# Bug 1002: one team's events hid all others from an admin

**Found by** an independent model tester of the operator's tools.

**How it showed.** On five shards, one token created and deleted 6,000 jobs. No read of the audit log then showed who had issued or revoked a token.

**Cause.** A read gave at most the latest 10,000 events, and each group keeps 2,048.

**Fix.** `limit` has no bound.

**What is left.** A reply to the Python client holds 80 MiB, which is the full logs of some 200 shards: `tests/known/test_1002_audit_of_many_shards.py`.

**Test.** The last in `tests/teams/test_flooded_audit.py`.

**Cost.** A larger reply. The front already read every event.
