# Taking a deleted job off the disks

## The problem

Searching the nodes' files for a deleted job's text found it in four places. A log was cut only after about 128 MiB more
had been written. SQLite kept freed bytes, and its WAL kept whole pages. The catalog's log had the job's first standing
input, which nobody expected, because the call that creates a job passes through it. A backup taken just after a delete
copied the job's seals.

## The history

The test wrote 30,000 rows of three jobs, let some expire, dropped one job and searched the 12.5 MB file. Four seeds:

| Setting | Copies of the job's text left | Of its keys |
| --- | --- | --- |
| `secure_delete = OFF`, as in 0.1.0 | 87,063 to 93,691 | 7,015 to 7,355 |
| `secure_delete = FAST` or `ON` | 23 to 173 | 18 to 42 |
| `ON`, and a pass that zeroes unused bytes (the like of it in `tests/storage/test_wipe.py`) | 0 | 0 |

The guess that `secure_delete` would be enough was wrong. When SQLite balances its trees, a row that moves leaves a copy
in the unused middle of its old page, and deleting the row later zeroes only the new one.

| Way to remove those | Cost |
| --- | --- |
| `VACUUM` | 6.8 s for 528 MB, in one piece, on the thread that serves reads, and room for a second copy. A day at full load is 170 GB. |
| A key for each job, destroyed at the delete | Not built. A new format and a migration, and users' keys must stay searchable in the indexes. |
| A file for each job | Not built. A shard has up to 20,000 jobs, and each commit would sync hundreds of files. |
| **Zero the unused bytes in place, 2 MiB at a step** | 0.56 s of CPU for the same file, cached, in 253 steps 20 ms apart. Chosen. |

It writes to SQLite's file behind its back, which is the price. It relies only on the documented file format, and the
file's own pointer map says which pages belong to trees. The test fills rows with bytes that look like page headers, and
ends with SQLite's integrity check. A file from 0.1.0 gets one pass when it is first opened.

A replica that was away for longer than a drop order is kept used to find the orphans by its scrub, at 128 rows a second.
It now looks at one row of each job after it has skipped ahead, so the time depends on the number of jobs alone.

## The log

| Option | Why not |
| --- | --- |
| Compact every log each minute | It rewrites a large state for ever, though nothing was deleted. |
| Rewrite the log's tail into a new file | Up to 8 MiB more in the path of a commit. |
| **Start a new file, then take a snapshot that covers all the earlier ones** | Chosen. |

A purge waits 10 to 20 s, so that many deletions share one. Nothing records that a purge is due. A restart either replays
the entry that forgot the job or restores a snapshot, and both ask for one. That costs a needless snapshot after a restart,
and saves a stored flag. 1,500 seeds of the consensus simulator with purges among its faults lost nothing.

## Why minutes

A worker may resend for 150 s after the window for late work, and must get the same receipt. The contributor list that
answers it is among the job's records, so they all stay until then.
