# Refilling an empty replica

**The problem.** A model tester wiped a follower that had two million seals, 1.3 GB. It had 83% of them back after 11 minutes: under 2 MB a second. Each step copied 256 rows, and then paused for 20 ms.

**The roofline.** A small seal is three records and 610 bytes, so 100 MB a second is 490,000 records a second. Building the history below, already packed and in order, ran at about 110,000.
So no size of step could pass about 25 MB a second, and it would take a core from each of two replicas. Bytes cost almost nothing, and the limit is then the disk or the network.

| Option | Why not |
| --- | --- |
| Larger steps of rows | See above. |
| SQLite's backup API | It needs a second local copy to send from, and so twice the disk. |
| Letting the WAL wait for the whole copy | It would grow by gigabytes on a large shard, and emptying it would stall the history. |
| Splitting history into files that never change | It would make this trivial, but is another format, and every read would search many files. |

**The choice.** The sender reads its live file in order, and notes each page that the WAL then brings in. At the end it lets the WAL wait only while it sends those pages again.
The receiver opens the result, and takes it on the terms on which it would take its rows. Its own newer rows come back by the path that salvages a damaged file.

Rows are still copied first, for 32 steps. That checks that the two number their records alike, and leaves small gaps alone. After any refusal or failure they go on, and the files are tried again later.

**Results,** one run each. Three nodes shared three cores and one disk. The history was synthetic: one real round's records, repeated under new keys. Beside it ran six periodic jobs of 20 seats, 30 rounds a second in all.

| Seals | Files | From the empty node's start until it was whole | Answer time p99, before and during | Short or skipped |
| --- | --- | --- | --- | --- |
| 1 million | 606 MB | 5.4 s, 112 MB a second | 66 ms, 64 ms | None |
| 10 million | 6,115 MB | 32 s, 191 MB a second | 34 ms, 81 ms | None |

The copy itself ran at 209 to 233 MB a second. It is held to 250, to leave the disks and the network to the log.

**A wrong guess.** The receiver at first went on expiring its own rows. A seeded test then found a replaced row alive again: its replacement had come and expired during the copy, and the copied file still had the old one.
Nothing now expires on the receiver until the copy has ended.

**What is left.** One piece of 2 MiB is in flight at a time, so at 80 ms between nodes the rate would be about 25 MB a second. Neither that nor a sender under a storm's load was measured.
These times are from before the receiver [read every row](bug-1920-a-refill-copied-damage.md). A replica that has over half of its history still copies rows.
