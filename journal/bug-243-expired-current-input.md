# Bug 243: with `keep`, a key that had gone back from B to A gave B's grade once A's seal expired

**Found by** an independent model tester of the fixes to seats and keys.

**How it showed.** `seal(key=)` gave the replaced input's round with no error, and submitting A was a `Conflict`.

**Cause.** Only the latest round stayed as a marker when it expired, and a round that a key goes back to is never the latest.

**Fix.** That round stays as a marker too, so a read raises `Expired` and a submit asks again.

**Test.** `tests/replica/test_expired_rounds.py`.

**Cost.** None. The marker's judges are taken from the round that it displaced.
