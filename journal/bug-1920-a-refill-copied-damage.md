# Bug 1920: a refill copied damage that no scrub had found

**Found by** an independent model tester of stored history.

**How it showed.** One byte of one replica's history was changed. An empty replica copied that one's files and reported that it was whole, so the next disk could be replaced. The row was then on no replica.

**Cause.** Files were copied unread, and left to the scrub. At 128 rows a second, that takes nearly three days for ten million seals. Copying rows had read each against its checksum.

| Option | Verdict |
| --- | --- |
| The sender reads its rows as it sends | It may be the leader, and its file changes meanwhile. |
| SQLite's `integrity_check` | It reads none of our checksums, nor the large bodies. |
| **The receiver reads every row before it takes the files** | Chosen. It covers the way and the receiver's writes too. |

If the receiver finds damage, it asks the sender for the rows there, so that the sender finds and mends it. Rows go on coming, and the files are tried again later.
The indexes of keys are not read, since a replica can salvage every row without them.

**Test.** `test_damage_that_no_scrub_has_found_is_not_copied` in `tests/replica/test_refilling.py`.

**Cost.** The check ran at 171 MB a second on packed rows, and at 33 on single ones: one run each, on three busy cores. So a refill takes about twice as long as [before](refilling.md), or longer where few rows are packed.
The receiver tries the same sender again, and each try shows it one more place. With six damaged places in about 400 MB, three tries were refused, and the refill went by rows for over two minutes.
