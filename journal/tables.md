# Tables

A user could not get cost by judge. `seal.seats()` took a call for each round, 28 s for 10,000, and history had neither a seat's spend nor a round's `meta`.

## Where spend goes

A worker sent only a job's totals, in accounts that make a resend harmless. Spend also comes after the seal whenever a quorum cancels stragglers, which is the spend that users most want to see.

| Option | Why not, or why |
| --- | --- |
| An account for each task | A note, a confirmation and an hour of the shard's memory for each task. |
| In the seal or its detail | It would lose all that comes later, or change a sealed record. |
| **Charges in the job's note, appended to history** | Each charge has the serial of its first note, and the shard keeps one serial for each worker. No record is rewritten, so backups, refills and trims need only the key's kind. |

`meta` was already stored for followed jobs. Now any round that has one stores it as it opens. A job with neither stores nothing more.

A retried seat has two spenders. One row with both would bill the second worker for the first, so the first gets a `replaced` row.

## Speed

100,000 rounds of three seats with kept values, two amounts a seat and `meta`. Cluster and reader shared three cores of a busy machine, so runs differ by a fifth.

| Step | Reading the pages | `table(seats=True)` |
| --- | --- | --- |
| `seats()` for each round, from 2,000 of them | | 270 s |
| Pages of 512 rounds from a follower, with a record of spend for each round and entry | 9.6 s | 17.5 s |
| Small rounds share those records, and `meta` is looked up and not listed | 7.1 s | 12 to 14.5 s |
| The next call leaves before a page is decoded, and rows are tuples | | 8.2 to 9.9 s |

On eight cores of a machine that was running fault trials, a later build took 11.9, 11.3 and 11.0 s.

The reader is now the limit, at about 25 µs a row, of which Python's collector takes a quarter. Turning columns into Arrow page by page did not lower that, as I had guessed, but it holds fewer objects.
Pages go to a follower, so the leader does nothing. During a read on the same three cores, another job's lone rounds went from 21 to 23 ms at the median, and from 33 to 43 ms at p99.

## Types

Arrow's inference refuses mixed values and large integers, and fills a missing key with null. Parquet has no unions. JSON everywhere would lose nothing, but a column of scores would then need glue.
So each part of a value gets a type if that loses nothing, and is JSON if not. Integers past 2^53 are decimals, since pandas makes floats of an `int64` column that has a null.
