# Bug 764: a shuffled frame, saved as Parquet, is paid for again

**Found by** an independent model tester of the clients. **It is open.**

**How it showed.** 100 graded records were shuffled, saved again, and all asked again.

**Cause.** pandas stores an unnamed index as the column `__index_level_0__` once it is uneven. That is sent, and is in the input's hash.

**Weighed and dropped.** Leaving the column out would change the inputs of every such file that an earlier release graded, so each would be paid for again at the upgrade.
As it is, a frame is paid for again only once, when its index first becomes uneven. `to_parquet(index=False)` avoids it.

**Test.** `tests/known/test_764_shuffled_parquet.py`.
