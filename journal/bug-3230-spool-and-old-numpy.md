# Bug 3230: with NumPy 2.0, a submit to a job with a queue on disk could fail

**Found by** CI's run on the lowest allowed libraries, in `test_a_twin_replays_the_switch`.

**How it showed.** Looking a key up in a spool raised `OverflowError`.

**Cause.** For values that lie close together, as a single one does, `np.isin` builds a table. NumPy 2.0 then converts the least to a signed integer, which fails for half of all 64-bit hashes.

**Fix.** `Spool.places_of` asks for the other method, which for a few labels is one comparison each.

**Cost.** Not measured. **Test.** `tests/rounds/test_spooled_labels.py`, which fails without the fix only on that NumPy.
