# The log is plain append files

## Problem

Each replica syncs about 100 entries of 60 KB a second, and drops them within a minute. The sync is on every receipt's
path. Recovery also needs to tell a torn last write from damage, and to know exactly which write a disk ends at.

## Options

1,000 synced writes of 60 KB in a tight loop, two runs, on ext4 in a shared virtual machine:

| Store | CPU a write, µs | Median, ms | p99, ms |
| --- | --- | --- | --- |
| Append to a file, `O_DSYNC` | 123, 221 | 0.30, 0.48 | 4.0, 4.0 |
| Overwrite a file, `O_DSYNC` | 62, 72 | 0.17, 0.20 | 4.0, 0.6 |
| SQLite, WAL, `synchronous=full` | 316, 274 | 0.36, 0.28 | 11.7, 10.1 |
| LMDB | 281, 229 | 0.58, 0.56 | 8.0, 8.0 |

Variants of the file, 130 writes at the real pace of one every 10 ms:

| Variant | CPU a write, µs | Median, ms |
| --- | --- | --- |
| Open, append, close | 463 | 1.02 |
| Keep it open | 415 | 0.85 |
| `fallocate` first | 443 | 0.97 |
| `O_DIRECT` | 363 | 0.67 |
| Overwrite a used file, kept open | 332 | 0.58 |

## Choice

Append files. They had the best tail of the three stores, and cutting the log is deleting a file. SQLite drops a damaged
tail of its WAL without saying so, which is the one thing that recovery must be told. The storage code needs only seven file
operations, so the simulator runs it unchanged on a fake disk.

Reusing segments would save about 130 µs a write, but stale records would then follow the tail and blur the difference
between torn and damaged. `O_DIRECT` needs aligned buffers and does not work on every file system. We took neither.

One write is one record, and only one is in flight. So a bad record with a sound one after it is damage, never a tear.
Each record names the entry that it follows, so truncating and installing a snapshot need no record types of their own.
Snapshots are synced 2 MiB at a time. With 100 MB snapshots being written, the worst commit in 3,198 took 10.4 ms.

## Scrubbing

Damage found only at a restart costs the replica its vote, at the moment when the group may need it. So a running replica reads
back its snapshot and the log after it. It does not need a peer to mend them: its state in memory is sound, and a new segment and
a new snapshot make the damaged file needless. Segments that the snapshot covers are skipped, since a restart does without them.
