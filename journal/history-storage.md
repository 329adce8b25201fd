# Sealed history: SQLite, searched twice

## The problem

At full load a shard replica stores about 250 records and 600 KB a second, mostly compressed 5 KB
contributor lists. They are read by key and by range, and expire at different times. A node must never
report a sealed round as missing, even with a flipped byte, an old file or no file.

## Options

SQLite is in the standard library and gives ordered keys, atomic commits and reuse of freed space.
Append-only segment files were considered and not built: lifetimes differ by job and by kind of
record, so segments would need compaction and an index of our own.

**A checksum on each row is not enough.** SQLite does not checksum pages, and a damaged index can
simply fail to find a row. The test flipped one bit at each of 7,400 places in a 47 KB file of 200 small
records: every byte of the first page, the first 16 bytes of the others, and 5,000 at random.

| Reading with | Flips that made a stored key read as absent, with no error |
| --- | --- |
| One index | 134 |
| Two indexes that must agree, and row checksums | 0, and no wrong body |

Chaining each key to the next would also prove absence, but rewrites a neighbour on every insert and
delete. It was not built.

Of those flips, 4,191 changed nothing that was read. After the rest, without any peer, salvage recovered
everything in 689, all but one record in 1,877, part in 143 and nothing in 500. Salvage needs the header,
the schema and the state row, which that sample over-represents. Peers supply the remainder.

**Page size.** Each run wrote 120 simulated seconds at 250 records a second over 500 jobs, half of them
200 bytes and half of the size shown, with one synced commit a second and 60 s of retention. The machine
was a shared AMD EPYC VM with ext4. The figures are file size over live bodies at the end, and CPU for
adding, writing and expiring as a share of one core.

| Page | 4.5 to 5.5 KB | 2 to 8 KB | 5.2 KB | 6.2 KB | CPU |
| --- | --- | --- | --- | --- | --- |
| 1,024 | 1.12 | 1.12 | 1.08 | 1.07 | 1.1 to 1.3% |
| **2,048** | 1.14 | 1.14 | 1.17 | 1.08 | 0.9 to 1.0% |
| 4,096 | 1.09 | 1.21 | 1.10 | 1.31 | 0.8 to 0.9% |
| 8,192 | 1.61 | 1.39 | 1.55 | 1.31 | 0.8% |

2,048 is the cheapest that stays under 1.2 at every size tried. The ratio moved by at most 0.012 between
the 60th and the 120th second. The scrub adds 0.15%. These files were about 45 MB; a full day's was not measured.

## What was built

- **One kind of trouble.** The file records which sequence numbers it speaks for. A snapshot, an old
  file and a damaged row each leave a gap, and gaps are copied from peers. A read is answered once the
  replies in hand cover every number that could change it, so replicas with different gaps can answer together.
- **Damage.** A bad row becomes a gap of one. Any other damage sets the file aside, if the disk has room
  for two, and its sound rows are copied into a new one by the code that serves peers.
- **The open transaction is the write buffer.** With cache spilling off, only a commit writes. Reads see
  new records at once, even on a full disk, with no second index in memory.

## Traps

- A peer that is ahead may have replaced a record with one that this replica has yet to see. Taking its
  range as complete would make the key look absent. So a copy raises the head to the peer's.
- A short-lived record may replace a long-lived one and expire while a replica is away, which would then
  keep the old one. So a row stays as long as any that it replaced.

## Limits

- A drop order is kept for 120 s after it is due. A replica that was away for longer deletes the job's rows as its
  scrub meets them. No read depends on that, since reads start from the job.
- The scrub reads 128 rows a second, so a pass over a full day at full load (21 million rows) takes two days.
  Reads check what they touch at once. A pass once ended only when a step found no row, so on a shard that sealed every
  second it followed the newest rows for ever. A test on real processes missed a flipped byte for 30 s that way. A pass now
  covers what was held when it began.
- A range that every replica has lost stays a gap until an operator gives it up. Reads that it could affect are
  unavailable, and the alarm says so.
- Past 128 MiB of unwritten records, further ones become a gap, and the log is not cut until it is filled.
