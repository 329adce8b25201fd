# Bug 764: a shuffled frame, saved as Parquet, was paid for again

**Found by** an independent model tester of the clients.

**How it showed.** 100 graded records were shuffled, saved again, and all asked again.

**Cause.** pandas stores an unnamed index as the column `__index_level_0__` once it is uneven. That was sent, and was in the input's hash.

**Fix.** An unnamed index of whole numbers is left out, as an even one always was. One of text or times may be the user's only ids, and stays.

That alone would have regraded every such file at the upgrade, for which the fix was first dropped. So `submit` looks up a sample of the file in both forms, and sends the numbers if the job knows more records with them.

**Test.** `tests/client/test_shuffled_frames.py`.

**Cost.** Two lookups of up to 1,024 inputs for such a file. Not measured. A handler that read the column needs the index to have a name.
