# Bug 377: a graded file was paid for again when a run began just as a node died

**Found by** the script of [bug 142](bug-142-file-changes-version.md), in about one run of eight on a busy host. An independent model tester of drivers wrote it.

**How it showed.** Two versions were served and one had graded the file. A rerun that began as a node was killed took the other, and graded it all again.

**Cause.** A call that names no version waits while workers may be on their way back. The leader judged that by its outlook, which it renews only when it makes an entry.
A gateway's workers leave its count at once, when the link closes or is replaced. A call that came in between saw them gone and no reason to wait. After a replaced link, that lasted until the new one reported.

**Fix.** The wait goes by the sessions as they are: one that has just been lost, or that has yet to tell of its workers.

**Test.** The last of `tests/seats/test_versions.py`. With eight copies of the script on four cores, 2 of 16 runs showed it before, and none of 23 after. One more ran out of time.

**Cost.** A call whose keys were graded by a version that has left also waits for a new gateway's first report. Not timed.
