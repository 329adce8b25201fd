# Bug 139: a contributor list lost its workers' names while it could still be read

**Found by** an independent model tester of storage.

**How it showed.** With `keep_contributors=1` and `late_window=3600`, names turned into ids after ten minutes.

**Cause.** Names were kept for the deadline and `keep_contributors`, but a list is also kept for as long as outcomes are, and its time counts from the seal.

**Fix.** Each seal raises the time for names to that of its own list. A seal that is minutes overdue stores the names again.

**Tests.** `test_names_are_kept_as_long_as_a_list_that_has_them` in `tests/rounds/test_kept_records.py`.

**Cost.** Names are kept a little longer. A rule of format 4.
