# Passing users' data on as it was sent

## The problem

0.1.0 changed data on its way to the handler, with no sign. It sorted every dict's keys, so a prompt built from
`{"reasoning": ..., "grade": ...}` asked for the grade first. It read input files with the function for settings,
which turned CRLF inside a quoted cell into LF. It took whichever delimiter the header had most of, so a `.tsv` file with
commas in a column's name was split on commas. One space after a comma in the header stripped the leading spaces from every cell.

## Key order

Sorting made equal inputs equal bytes, and four things relied on that: a key's stored input hash, a round's `question`,
the hash that `submit` uses as a default key, and ties in `TopK`. A fifth was easy to miss: `Vote` counts ballots in
row order, and only the encoder's sorting made its result's bytes independent of which seat voted what.

Values now travel in the order sent. Whatever compares them uses `values.canonical`, which gives exactly the bytes that 0.1.0
sent, so no stored hash changes. Its cost matters, because a shard compares inputs. Milliseconds, best of three, on one core
of a shared AMD EPYC machine:

| Input | Decode, sort and encode in Python | msgspec's sorted encoding (chosen) |
| --- | --- | --- |
| 50 KB of text in a dict | 0.019 | 0.007 |
| 1 MiB of floats | 26 | 6 |
| 1 MiB of 35,000 small dicts, like token probabilities | 152 | 17 |
| 1 MiB of empty dicts | 1,653 | 81 |
| 1 MiB of `Scored` values | 227 | 134 |

The last two rows are the worst found, and took up to 115 and 207 ms when the machine was busy. That is too long for a
replica's loop, which was where we first meant to compute it. The input's sender hashes it instead, and the hash travels with the input.

## Tables

We generated 1,000 tables of each kind, of 1 to 4 columns, from cells that hold commas, semicolons, bars, quotes,
leading spaces and line ends. A quarter had a delimiter in a column's name. Each was read with no options. These
cells are far more awkward than most real ones, so compare the columns and ignore the level.

| Written as | 0.1.0: right, refused, **wrong** | `csv.Sniffer` | No guessing (chosen) |
| --- | --- | --- | --- |
| CSV | 679, 45, **276** | 729, 270, **1** | 952, 48, **0** |
| CSV with semicolons | 617, 154, **229** | 728, 265, **7** | 110, 890, **0** |
| TSV quoted as CSV is | 581, 182, **237** | 750, 237, **13** | 513, 487, **0** |
| TSV with no quoting | 348, 456, **196** | 335, 255, **410** | 759, 241, **0** |

The delimiter now comes from the file's extension, a `sep=` line or an option. The content can cause a refusal, which names the
option to give, but never another delimiter. The price is that a file with semicolons needs `--delimiter ';'`. Without that
refusal it would pass for one column or, with decimal commas, for the wrong two.

TSV has two conventions and no way to declare one. pandas and spreadsheets quote cells, while other writers leave quotes as text,
so `"Hello"` is two different cells, and an unclosed quote swallows the rows after it. Either default gives wrong
cells for the other kind. The file is therefore read both ways, and refused if both fit and differ.

The index column that pandas writes is kept, as the field `""`, since it may hold the only ids. No other column may
lack a name, or a title above the header would pass for the header. A file with no header cannot be told from one with a header:
its first row is taken for the names unless `--columns` is given.

## JSON

msgspec's decoder reported half an emoji as "Input data was truncated", refused the `NaN` that Python programs write,
and silently kept the last of two equal keys. The standard library's decoder gives a line and column, reads `NaN`, and has a
hook that sees repeated keys, so files, `--input` and HTTP bodies all use it.

It also lets a lone surrogate through, which is what lets the refusal show the text. Our first version checked for that only
in the input, and a surrogate in an HTTP body's `key` gave a 500. The whole body is now checked.

Zstandard files are unpacked a frame at a time, with a check that each frame ended, so that a download that was cut
short cannot pass for a shorter file.
