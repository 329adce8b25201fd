# Bug 107: a job that was deleted during a backup was restored with holes

**Found by** an independent model tester who followed up the other testers' leads.

**How it showed.** A job sealed rounds while a backup ran, and was deleted after its definition had been read. The backup
said that it was whole, and passed `--check`. The restored job counted six seals, and five were `Expired`, with no `keep`.

**Cause.** A replica leaves a deleted job's records out of the history that it exports, though it may have given the job
already. Nothing compared the history with the jobs.

**Fix.** Each shard's part of the file ends with the ids of the jobs that it still has, read after a barrier, and
`backup/survey.py` leaves out every other job. Each page of history says what it follows, and each page of jobs how much
history it needs, so a file with a stretch missing is refused. A file of an earlier format has neither. For that, `--check`
counts the seals of jobs with no `keep`, and `restore` names the holes and goes on.

**Wrong guess.** Failing every file in which such a job lacks a seal. A `keep` that was set for a time, or a forced
recovery, leaves true holes, and that cluster could then never be backed up. A new backup names such holes in a note.

**Tests.** `tests/operations/test_whole_backups.py`: the late delete, and the check of a file that lacks seals.

**Cost.** Backup format 3, and two more calls for each shard.
