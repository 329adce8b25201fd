# Bug 766: at the default patience, a poison input can leave a sound one partial

**Found by** putting back a check that had been given a shorter patience. **It is open.**

**How it shows.** In a run of 3,000 with a deadline of 5 s, one sound item was `partial`. Its seal is true, and the poison input is still named.

**Cause,** inferred. Judges that the poison kills within 3 s of a round's deadline are still awaited then, so their seats stay in its base.

**Weighed and dropped.** `map` could ask such a round again. It would then pay twice for every round that a death wave leaves partial, which the manual leaves to `retry="thin"`.

**Tests.** `tests/known/test_766_partial_beside_poison.py`, which also requires that no sound item is short. `tests/client/test_explanations.py` has a fatal input at the default patience.
