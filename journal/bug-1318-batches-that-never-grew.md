# Bug 1318: inputs of 64 KiB went one for each commit

**Found by** a review of speed. `map` ran 91, 108 and 101 such inputs a second, where 0.5.0 ran 1,117, 1,298 and 1,102.

**Cause.** A batch may grow to twice the last one's size. That size counted only the inputs, but a batch is filled by inputs, keys and shared texts. So two inputs never fitted in twice one.

**Fix.** Both use one measure. The review then had 1,013, 1,036 and 1,109 a second, and 77 to 84 with inputs of 1 MB.

**Test.** `tests/client/test_batch_sizes.py` counts calls: a hundred inputs took 100, and now take at most 10.
