# Bug 3064: `submit --key ""` did not check a large file for repeated keys

**Found by** an independent model tester of the clients.

**How it showed.** A CSV of over 2 MiB whose unnamed pandas index repeated got 400 rounds for 200 keys, with exit status 0.

**Cause and fix.** `cli/inputs.py` took the empty name for no name, in two places. Both now test for `None`.

**Cost.** None. **Test.** `test_a_key_column_with_no_name_is_checked_for_repeats` in `tests/client/test_large_files.py`.
