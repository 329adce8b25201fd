# Bug 1064: a timeout hid the grades of thin keys

**Found by** an independent model tester of the clients.

**How it showed.** `submit --retry thin --timeout 1` printed four short seals for keys that had `complete` grades.

**Cause.** `map` looks up a key's earlier grade when its new round is short, but did not once its time was up.

**Fix.** It still does, with a submit that can start no round.

**Test.** `tests/client/test_thin_in_time.py`.

**Cost.** Such a run ends one lookup later.
