# Reading a file whole, or refusing it

## The problem

The rule in [users-data.md](users-data.md) was that a file's content may cause a refusal, but never choose a reading. It failed both ways.
It refused Excel's semicolons and tabs, which have only one reading. And it guessed after all: that the first row is a
header, that a `.tsv` file with no tab has one column, and that a JSON object with no list of objects in it is one record.
A file shaped like MGSM lost its first question, which became a field's name.

## The delimiter

A delimiter now fits if it splits the header and gives every row as many cells. One that fits alone is taken, and two are refused.
We generated 1,000 tables of each kind, of 1 to 4 columns and 1 to 6 rows, from cells with commas, semicolons, bars, quotes and line ends. A
quarter had a delimiter in a column's name. They are far more awkward than real files, so compare the columns and ignore the level.

| Written as | By extension (cf1cad2): right, refused, **wrong** | The one that fits (chosen) |
| --- | --- | --- |
| CSV | 945, 55, **0** | 903, 97, **0** |
| CSV with semicolons | 81, 918, **1** | 817, 182, **1** |
| Commas in a `.tsv` file | 30, 209, **761** | 761, 239, **0** |
| TSV quoted as CSV is | 636, 364, **0** | 861, 139, **0** |
| TSV with no quoting | 510, 490, **0** | 450, 550, **0** |

The one wrong table is a single column, `text, mean` above `3,5`. Its bytes are also a sound CSV file of two columns, so no reader
could know. The price of the change is in the first and last rows, where more tables are refused, since the header must now show itself.

`1, "a, b"` is read by treating the space as part of the delimiter. 0.1.0 did that whenever the header had such a space, and
stripped the indentation from code. Now one indented cell turns it off. A property test caught our first version
emptying a cell of one space, in a table whose header had no spaces.

A later run of 5,000 such tables, from a new generator, sorted the refusals of plain CSV. Of 698, 515 were doubts about the header, which
have two readings. Another 169 were single columns with a semicolon or a bar in the name or the text. Those are now read if no row has that delimiter, or if the name is a usual one and
the text is prose, which leaves 574 refusals. A column of decimal commas under `text, mean` is now refused. Two tables of 5,000 that were
written with semicolons still read otherwise, such as `label,x` above `3,5`, and each is byte for byte an ordinary CSV file.

## The header

No rule can tell `France,Paris` from `Country,Capital` by form alone. There were three choices.

- Always require `--header` or `--columns`. It is never wrong, but it breaks every command that follows the released docs.
- Refuse only a first row that looks like data. Word lists and short prompts would still lose a row in silence.
- Take the first row only if something shows that it is a header, and otherwise ask (chosen). A needless question costs one option.

We tried it on 35 real tables, the CSV files in the `statsmodels` and `vega-datasets` packages that have two or more columns. Each was read as it is, from each
of its first five records on, and under two titles. Most are numeric, which suits `csv.Sniffer`, as it compares types and lengths.

| Taken to start with a header | `csv.Sniffer.has_header` | Ours |
| --- | --- | --- |
| With a header, of 35 | 35 | 34 |
| With none, of 175 | 0 | 0 |
| Under a title, of 70 | 3 | 1 |

The refused table has years for names. Our first version took 17 of the titles, because it looked for a better header than the first row and
a title in lower case scored as well. The rule was changed on these files, so the last row is not an independent test. The one left has a
byte-order mark in its second line, which our own script put there.

Two wrong guesses came out of tables of text. One word above sentences seemed enough, until `tides,Moon` above `cats,Cats are good.`
lost a row. One usual name seemed enough, but a word list can start with `answer`. Each is now half of the evidence that is needed. What remains
is a first record that is unlike the rest in two such ways, such as `Hello,Hallo` above whole sentences. It has the very form of `en,de`. That is why `submit` shows the columns.

## Compressed files

`bz2.decompress` and `lzma.decompress` treat a bad stream after the first as trailing rubbish, and return what they have. One loop now drives
all four decompressors, and every byte must belong to a stream that ends, or be padding that the format allows.

Timing found a second fault. `gzip.decompress` copies the rest of the file after each member, and our Zstandard loop did the same. A log that is appended to a record at a
time has a member for each. The loop now feeds 8 KiB at once. CPU seconds for 100,000 records of about 150 bytes, best of three, on a busy AMD EPYC machine:

| File | Before | After, in two runs |
| --- | --- | --- |
| JSON Lines | 1.8 | 1.6, 1.7 |
| JSON | 1.2 | 1.4, 1.4 |
| CSV | 1.4 | 1.6, 1.7 |
| TSV with quotes | 0.9, given `--quotes` | 2.0, 2.2, read both ways |
| Parquet | 0.9 | 0.8, 1.5 |
| Parquet with nanoseconds | refused | 1.2, 2.3 |
| `.gz`, `.bz2`, `.xz`, `.zst`, `.zip` | 1.4 to 1.9 | 1.3 to 2.7 |
| `.gz`, a member a record | 164, in one run | 2.2, 2.4 |
| `.zst`, a frame a record | not timed | 3.3, 3.4 |

Files of 100 records took 0.9 to 5.4 ms.

## JSON

A wrapper is never opened unasked: `{"question": ..., "choices": [...]}` has the same form as `{"name": ..., "prompts": [...]}`. The refusal gives the
path to the largest collection. A document must plainly be one record. A single line of JSON Lines is trusted further, since
`echo '{...}' | tallyhouse submit` is common, and is refused only for several objects, ten texts or more, or a map of those.

## Parquet

PyArrow cannot give nanoseconds to Python without pandas. Casting to microseconds loses digits, and casting to text gives another form than a
microsecond column has, so the same row would get another hash. Such values leave Arrow as integers, and we write the text. Spark's INT96 times
wrap round in nanoseconds, so the year 9999 needs a second read in microseconds.

PyArrow verifies pages' checksums only when asked. It also writes them only when asked, and in a file without them a changed cell that still decodes cannot be seen.
