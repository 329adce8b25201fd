# Bug 351: a replica kept its work on large rounds' values after it stopped leading

**Found by** an independent model tester, as a lead.

**How it showed.** On a bench with the collector off, each election left the head starts of the open rounds in memory. A leader that kept its place left none.

**Cause.** A leader's parts refer to each other, so only a full collection frees them. A replica makes one when its small objects have doubled, and arrays and bytes do not count.

**Fix.** A leader that resigns drops its head starts, its counts of votes and its unfinished seals. A head start that is half way is no longer in a cycle of its own.

**Test.** `tests/seats/test_head_starts.py`.

**Cost.** None.
