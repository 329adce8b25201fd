# Bug 284: two kinds of sound file were refused

**Found by** an independent model tester of the clients, and by reading 305 files with both 0.2.0 and this code. It came with the fix of bug 144, and was never released.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A table whose first record is `---` could not be read with any option. | It was taken for Markdown's rule. | With `--header` or `--columns`, a rule in a single cell is text. |
| JSON Lines of arrays in a file named `.json` needed `--format jsonl`. | They were taken for joined files. | From 100 lines on they are records. |

**Left as it is.** Lines such as `{"customer": ..., "items": [...]}` in a `.json` file look just like joined pages of records, so they are refused with both options.
A Parquet file's named index is now a field of the input. That is another question for the handler, so a key that 0.2.0 graded without it rightly needs `--replace`.

**Tests.** Two in `tests/client/test_doubtful_files.py`.
