# Bug 1062: a Parquet file's named index was dropped

**Found by** an independent model tester of the clients, as a lead, and by reading.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An index of numbers that had a column's name never reached the handler. | The column took its place. | It is refused, unless the two are equal, as after `set_index(drop=False)`. |
| So did any range index, in a file with INT96 times. | The table was rebuilt without its metadata. | That is kept. |

**Tests.** `tests/client/test_shuffled_frames.py` and `test_spark_times.py`.

**Cost.** The first kind of file must be saved again. The second has new inputs, so it is asked again.
