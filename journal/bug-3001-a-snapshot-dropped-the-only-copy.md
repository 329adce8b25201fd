# Bug 3001: installing a snapshot dropped the only copy of a seal

**Found by** an independent model tester of the core, on real processes.

**How it showed.** C was down. A and B confirmed a seal, and B was killed before its history was written. C returned and got A's snapshot, so it had the seal only as a gap. A's disk died. B returned and got C's snapshot. With one bad disk, the seal was on no node.

**Cause.** A snapshot carries no history, and Raft lets it replace the log. That is safe for the state, and not for records. A replica lost records at an install in three ways:

1. It had not finished replaying its log.
2. Its last entry had committed, but nobody had told it. After a restart that is always so, since a commit is stored only with the next write.
3. It had applied them, but its history was unsynced, and it crashed after the snapshot was stored.

**The rule.** Whoever stored an entry that committed keeps its records, in its log or its history, until its disk is harmed.

| Option | Verdict |
| --- | --- |
| Send no snapshot past what a majority's histories hold | The log would grow for as long as a replica copies history, which can be hours. |
| Keep the old log until the gaps are filled | It still has to know which entries committed, and needs a second log on disk. |
| Apply the whole log, and let the cuts undo the rest | Outside a recovery, rows past a cut become strays and are logged again. A seal that never committed would come back. |
| Copy those numbers from a peer first | In this very case no peer has them. |
| **Apply what the snapshot shows to have committed, and sync** | Chosen. |

A term has one run of entries. So if the snapshot has records of that term above the replica's own last, the replica's next entry of that term committed. `Machine.use_up_log` commits and applies one such entry at a time, and the snapshot's thread syncs the history before it stores the snapshot.

The first version read only the cuts, of which 32 are kept. A replica that was away for more leaders could not tell. The state now also keeps the last record of each of the last 4,096 terms that made any. Past that, the one last entry is still dropped.

**The simulator** now checks after every step that each confirmed record is on a majority, where harmed disks are excused. It had no such check, and its histories copy in a fifth of a second, so it never met this. The mix `copies` slows the copying and staggers the faults.
With either half of the fix taken out, 6 of 8 seeds of its story fail. That was 1 of 6 until the fault struck just after an entry that makes a record.
The check's first version blamed seed 9 wrongly. It had fixed what a dead replica held before its last entry was known to have committed.

**Tests.** `tests/replica/test_returning.py`, whose six stories all fail without the fix, and two planted bugs. The tester's script holds. It also held on the unfixed source in one run on a busy host, as it needs a kill within a window of under a second, so it shows little here.

**Cost.** A returning replica replays its whole log before an install, about 2 s at most, syncs its history once more, and reads the snapshot's head once or twice more. One whose history cannot be written now installs no snapshot. A snapshot is up to 60 KB larger. None of this is on a round's path, and none was timed.
