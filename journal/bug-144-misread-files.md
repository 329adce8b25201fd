# Bug 144: `submit` lost or garbled rows, and exited 0

Found by an independent model tester of files and reports.

| File | What happened | Cause | Now |
| --- | --- | --- | --- |
| Joined zip or Parquet files | One part was read | Both libraries read only the last directory | Refused: every byte must be accounted for |
| Joined JSON arrays or wrappers | Each was one input | Wrappers were looked for only in a file of one value | Refused, with the `--records` path |
| A second header | It was graded, and later rows could have swapped columns | It was compared by position, with its byte-order mark, and not at all in one column | Refused in any order or case, as is a mark or a row of other names |
| Units, with `--key` or `--input` | Graded | Naming a column skipped every check | Only the question of the first row is skipped |
| A TSV cut inside quotes | Every quoted cell kept its quotes | The reading without quotes was taken unchecked | Refused if the file shows that quotes wrap cells |
| `-` | Skipped records were graded, and a socket failed | `/dev/stdin` was opened again | Descriptor 0 is read |
| pandas' range index and periods | The ids were lost, and months became counts | They are only in the metadata | A column, and text |
| A map of questions to numbers | One input | Only maps of text were seen | Refused, with `--records .` |
| `Dear Sir,` in the last column | The comma was lost | Empty cells past the header were dropped | Refused, unless every row of a wider table ends so |

A wrong guess: a row of units was taken to need a word. The variants of a sample table showed one with only `-`.

**Tests:** `tests/client/test_doubtful_files.py` and `test_standard_streams.py`.

**Cost:** two more passes over a table's rows. A `.json` file with an array on each line needs `--format jsonl`, unless the arrays are chats.
Records from Parquet that gain an index or a period's text have new hashes, so without `--key` they are graded again.

**Not fixed.** A file with no header whose first record is bare words above sentences, such as `Hello,Hallo`, has the very form of `Front,Back`.
Asking about it would refuse such ordinary headers. `label,x` above `3,5` is byte for byte an ordinary CSV file. A changed
cell of Parquet with no checksums is a sound file. `--columns` and `--delimiter` settle the first two.
