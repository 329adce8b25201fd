# Bug 3123: with a store, a vector that was too large left its round `complete`

**Found by** an independent tester, a model, in plain use. **Fixed.**

**How it showed.** Two workers of five returned float64 vectors of 1.6 MB. The round was `complete` with a mean of 1.0 for 4.2. With no store it was `partial`.

**Cause.** The worker put the vector in the store, and `VectorMean` called the stub `wrong_type`. Only `too_large` keeps a round from being `complete`.

**Fix.** A stub where a vector is needed is `too_large`, as for a `Vote`'s string. Those are the only values that may rightly be large and that the leader must read. To a `Sum`, a large value has the wrong type at any size.
Tensors in the form `{"array": ..., "weight": ...}` were stored one by one, and so refused. They are now stored as a `Weighted` is.

**Test.** `tests/transfers/test_spilled_results.py`.
