# Bug 172: `--key id` refused a file whose column is `ID`

Found by an independent check of the command line. Names were compared exactly. `--key` and `--input` now take the exact name, or else
the only one that differs just in case. The record keeps the file's spelling.

**Test:** `test_a_sound_table_that_looks_like_one_of_those_is_read` in `tests/client/test_doubtful_files.py`. **Cost:** none.
