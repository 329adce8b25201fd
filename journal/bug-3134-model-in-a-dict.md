# Bug 3134: a `TensorMean` inside a dict did not use the store

**Found by** an independent tester, a model, in plain use. **Fixed.**

**How it showed.** With `{"model": TensorMean(...), "loss": Stats()}` and a model of 900 KB, 26 of 100 results were refused as `round_full`. The bare aggregate took them all.

**Cause.** Under 1 MiB, only a value that was a model as a whole went to the store.

**Fix.** A model is stored wherever it is among a value's dicts.

**Cost.** A worker with a store looks at the members of each dict that it returns.

**Test.** `tests/transfers/test_spilled_results.py`.
