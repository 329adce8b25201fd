# Bug 3063: clocks that were a month early stopped TLS

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** Two nodes restarted with their clocks a month before the cluster's founding, and no node would link to them.

**Cause.** Certificates were dated seven days back.

**Fix.** They are valid from 1970. A start date protects nothing for a CA that signs only this cluster's nodes. An existing cluster gets that from `renew`. A clock past the expiry, and an operator's own dates, still stop TLS.

**Test.** `tests/config/test_tls.py`.
