# Bug 702: a replica could not write for minutes after its log's last file was deleted

**Found by** an independent model tester, who deleted a running replica's files and saw it unable to write for 90 s.

**Cause.** Writes go to a new segment only once the scrub has found the old one damaged, and the scrub first read all earlier ones at 256 KiB a second.

**Fix.** Each step of the scrub first looks for segments that are missing.

**Test.** `tests/storage/test_passing_faults.py`. The tester's own case was not run again.

**Cost.** One listing of the folder each second.
