# Bug 3061: an interrupted `renew` could not be run again

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** After Ctrl-C between the writes of `admin.toml` and `ca.pem`, both `renew` and `node add` blamed a foreign CA.

**Cause.** They compared the CA's text, which a renewal changes. No order of the writes avoids a moment in which two files differ.

**Fix.** A CA is known by its public key, which a renewal keeps.

**Test.** `tests/config/test_renewed_profiles.py`. The tester's 20 interruptions held.
