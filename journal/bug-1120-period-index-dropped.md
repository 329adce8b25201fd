# Bug 1120: a frame's index of periods was dropped as row numbers

**Found by** an independent model tester of the clients and connectors.

**How it showed.** The handler got no month, and a file for 2021 reused the grades of one for 2020.

**Cause.** 0.7.0 began to leave out an unnamed index of whole numbers, and Parquet stores periods as those.

**Fix.** A column with a type of its own is never taken for row numbers.

**Test.** `tests/client/test_shuffled_frames.py`.

**Cost.** Such a file that 0.7.0 graded is graded again, now with its periods.
