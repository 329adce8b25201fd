# Bug 3062: `node add` refused an RSA CA

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** After the manual's change of CA, `node add` said falsely that the key was not the certificate's.

**Cause.** Only EC keys were accepted, under the message for a mismatch.

**Fix.** EC, RSA, Ed25519 and Ed448 sign, and any other kind is named as the cause. The same function derived the CA's key id by our own method, which fails the handshake for a CA that derived it otherwise. It now copies the stated one.

**Test.** `tests/config/test_tls.py`, with a handshake for each.
