# Bug 172: a key that outlived its seal stopped a whole file

**Found by** an independent model tester of reports.

**How it showed.** With a short `keep`, running a file again gave "round 1 has expired" and no seals, even with `--replace`.

**Cause.** A key is stored for as long as outcomes are, and its round was given out with no look at whether the seal was still there.

**Fix.** A key's record has its seal's expiry, and an expired round answers no submit. `map` asks again if a reused seal expires before it is read, which also covers records from before format 4.

**Tests.** `test_a_key_whose_seal_has_expired_is_asked_again` in `tests/client/test_current_input.py`.

**Cost.** Format 4.
