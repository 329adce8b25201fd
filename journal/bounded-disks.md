# Bounded disks

**The problem** (bug 1316). A model tester filled 900 MB disks with one job, and every job stopped. Lowering `keep` freed nothing in 170 s, since each record is stored
with its expiry. Deleting the job ended it 155 s later, as a deleted job's outcomes must still be answered. Nothing said which job held the bytes.

## A trim

It is one number in the job's state. `Retention`, which every read, sweep and restore already asks, takes that job's earlier rounds for expired. Each replica then deletes them by ranges of keys.

| Option | Why not |
| --- | --- |
| Applying a lower `keep` to old seals | A slip in a setting would delete data, and the expiry index would have to be rewritten. |
| Drop orders, as for a deleted job | An order takes a prefix, and a round's key is under no prefix of its round. Every read would also look for orders of more lengths. |
| Saving each replica's progress | A replay of the log or a copy from a peer brings rows back behind it. In memory, it starts again at those times, and costs one search for each empty range and a reading of the job's keys. |

**Outcomes.** Promise 1 needs a round's contributor list for 150 s past its window. A job knows only the latest such time, so a trim notes that, and lists and keys wait for it.
With `keep_values` the values are in the same record, and are most of the bytes. So that record is rewritten without them at once. Marking the time for every stretch of rounds would free old lists
3 minutes sooner, at a cost to every job. A job that the disks have stopped for that long gains nothing from it.

**An age** is found by a binary search of the seals' starts, on the shard's clock. The search passes over cancelled rounds, which can settle long before their turn.
The caller then trims by that round's number, so a late copy of the call takes no more.

**Result,** one run each, with three nodes on three cores and file systems in memory. One job had 335 MiB in 17,000 rounds, and every job had stopped. With 100 MiB free, rounds sealed again 3.4 s after the trim began, and with 3 MiB free, 4.4 s after.

## Sizes

Each history file keeps its jobs' bytes in the state that every commit saves. A row adds its stored length and an estimate for its index entries. For bodies of 100 B to 50 kB, packed or not, that is 0.7 to 1.1 of the files' size.
A file of an earlier release is counted in the background, as is one that lost a damaged row.

Counting at each `du` would read the whole history. Counting in the replicated state would miss expiry, which each replica does alone. SQLite's triggers would run for each row, and cannot see a pack's job.

## Shares

**A job's** share needs no setting. It must leave free a tenth of its own size, and at least its size or 256 MiB, whichever is less. So the job that fills a disk stops while small ones have room, which promise 8 asks for.
A fixed fraction of the disk was rejected: it would stop a lone job at half of an empty cluster, or every job on a shared disk that is 95% full of other things.

**A team's** jobs are in many shards. The steward already hears every leader each second, so it adds them up and names the full teams in the view. Dividing the share among shards would refuse a team with one large job at a fraction of it.
It is off unless set, as only the operator knows how many teams there are.

## What is left

- A disk with no byte free cannot log a trim. Tallyhouse itself stops 256 MiB short of that.
- Workers' names belong to no job, so no trim frees them and `du` leaves them out.
- One team's many small jobs can still fill the disks, unless teams have a limit.
