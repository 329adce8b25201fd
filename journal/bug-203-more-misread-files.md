# Bug 203: `submit` graded zeros, a second header row and a Markdown rule, and flattened tensors

Found by an independent model tester of the clients. Each exited 0.

- A CSV whose tail was zero bytes lost half its records, as only the header was searched for them. A run of eight, or any at the end, is now refused. One inside a cell stays text.
- pandas' further header rows were graded, as the check for units needed every cell below to be a number. `cli/stray_rows.py` now allows for blanks, and knows the row that lacks an index.
- A Markdown table's rule was graded. It is refused.
- A fixed-shape tensor arrived flat, as its shape is only in the metadata. `cli/parquet_types.py` restores it, and Ray's too. One that is nested in another column is refused.
- A last Ctrl-Z was a record. It is dropped.

**Test:** `tests/client/test_doubtful_files.py`. **Cost:** one more scan of a table's text.
