# Bug 762: a rerun with long keys failed as too large

**Found by** an independent model tester of the clients.

**How it showed.** With keys of 190 Chinese characters, a rerun gave 4,400 stored grades of 12,000, and then `TooLarge`.

**Cause.** `map` sized a batch by its inputs and `meta` alone. `enqueue` also left out the version and the needs.

**Fix.** Both count every text that a submit carries.

**Test.** `tests/client/test_long_keys.py`.

**Cost.** Such batches are smaller. Not measured.
