# Bug 3162: a replica whose log's folder was deleted did not mend

**Found by** an independent model tester of the [fix for deleted files](bug-3002-a-copy-replaced-the-log.md). Its author had seen the case, and had thought an alarm enough.

**How it showed.** After `rm -r data/group-1` under a running node, the replica said `cannot write the log` until it was restarted.

**Cause.** Only a start made the folder.

**Fix.** Any job that finds a file missing makes the folder again. The scrub then starts a new segment and a snapshot, as for missing files.

**Test.** `test_a_log_whose_folder_is_deleted_is_written_afresh` in `tests/replica/test_host.py`.

**Cost.** None.
