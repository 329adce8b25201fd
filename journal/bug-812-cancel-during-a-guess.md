# Bug 812: a cancel made `map` raise `NotFound`

**Found by** an independent model tester of the fixes, in a record of clients' requests. No release has it.

**How it showed.** With two versions served, `cancel()` during the `map` of a generator gave `NotFound` and not `Cancelled`, in 5 of 273 timings.

**Cause.** Bug 526's fix checks a guessed version between taking a batch and sending it. An input that was withdrawn in that wait had not been given its outcome.

**Fix.** Such an input goes back in line, where every withdrawn one gets its outcome.

**Test.** The last in `tests/client/test_guessed_versions.py` forces the order.

**Cost.** One more lookup in that race.
