# Bug 237: a record with the header's words in another order refused its file, even with `--header`

**Found by** an independent model tester of the changes to workers and files. The fix for bug 144 brought it, and no release had it.

**How it showed.** `right,left` under the header `left,right` was called a repeated header, and no option let the file through.

**Cause.** The names in any order were taken for plainly no record.

**Fix.** With `--header`, such a row is a record unless the other rows show that it holds names. Without it, the refusal names that option.
To let every such row through would have swapped the columns of a second, joined file in silence.

**Test.** `test_a_stated_header_lets_a_record_have_its_names_in_another_order` in `tests/client/test_doubtful_files.py`.

**Cost.** With `--header`, a second header in another order is read as a record where it looks just like the records.
