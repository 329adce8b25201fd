# Bug 867: an INT96 column with a time before 1970 lost its nanoseconds

**Found by** an independent model tester of the clients, as a lead.

**Cause.** Such a column is read in two units, to see whether it has wrapped round. The reader rounds down and the comparison rounded toward 1970, so it seemed to have.

**Fix.** The comparison rounds down too, inside lists, structs and maps as well.

**Test.** `tests/client/test_spark_times.py`.

**Cost.** None measured.
