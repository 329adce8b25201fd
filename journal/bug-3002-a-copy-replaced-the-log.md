# Bugs 3002, 3003 and 3044: storage took files that were not its own, and missed the loss of its own

**Found by** an independent model tester, from public reports of other systems.

**How they showed.** With `log-N.bak` beside each log, a reboot left 20 of 40 seals, and a number was used again (3002). A history file that was deleted under each node in turn went on being written, and was on no node after a restart (3003). With shared memory emptied under an idle catalog, one death and one restart stopped it (3044).

**Cause.** Listings went by prefix. SQLite keeps its descriptors, and the scrub read through them. The mark was set only by a write.

**The rule.** Storage takes only its exact names, which `formats/file_names.py` has, and looks each second for all that it relies on.

| The same mistake elsewhere | What it did |
| --- | --- |
| `bodies-N.bak` | Was deleted at the next start, or stopped a refill with a `ValueError`. |
| `shard-1.damaged.bak`, `shard-1.differed-1.old` | Was salvaged, or its rows logged again, and then deleted. |
| `damaged-*` in a log's folder | Was deleted at the next snapshot. |
| `group-1.bak2` | Crashed the check for another cluster's files. |
| A segment copied to another valid name | Replaced the log too. A segment must now be named for its first record, or it is set aside. |
| A deleted snapshot, or file of large bodies | Was found only when the scrub came round: up to 8 minutes for one, and days for the other. |
| A deleted `history` folder | Raised an alarm for good, as measuring the disk failed first. |

| Choice | Why |
| --- | --- |
| A history that is gone is opened afresh, as after a restart | Its rows become gaps, so there is still one way to heal. |
| Its old write-ahead log is removed first | If an old copy was moved over the file, those pages would be applied to it. |
| The check comes after each commit, before the records leave memory | Or the log could be cut on the word of a deleted file. |
| The scrub only reports a missing mark, and a write sets it | The scrub has another thread. It could put an older mark over a newer one, which would prove an old disk. |
| The file is not rescued from its open descriptor | That would help only where a majority's files go at once, and would hold the history's thread for the whole copy. So such a deletion now loses the rows at once, and says so. |
| A history that is ahead of its log does not mark the disk as lost | A follower may apply what it has yet to sync. After a power cut, that and one bad disk would stop a group that now recovers. |

**Tests.** `tests/storage/test_own_files.py` and `tests/replica/test_healing.py`. Both scripts hold, in one run each. That of 3044 was not given to us.
Thirteen older tests had a stand-in segment named `log-1`, and failed on the main branch for 19 minutes.

**Cost.** Two `stat` calls for each commit of history, and up to 260 a second in the scrub. A start reads each segment's first header once more.
