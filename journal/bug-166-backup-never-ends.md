# Bug 166: a backup never ended, and a restored job ran when it should have waited

**Found by** an independent model tester of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `backup --rate 1` beside a job that kept 2 MiB a second fell ever further behind. | Each pass over the history followed the shard's moving head. | A pass stops at the head that it first saw, and the last at the point where the jobs were read. |
| Cancelling the first input of a restored job made the rest seal short. | Any opening ended the wait for workers, even that of a withdrawn input. | Such an opening does not. |
| Workers of another version ended the wait. | The floor was counted for the best version. | It is counted for the version that the next input is bound to. |
| `restore --paused` ran a closed job's backlog. | It used the job's own pause, which a closed job cannot have. | `Job.held` is a hold of its own, which only a resume ends. |

A backup that stops at a fixed point would lose a record that was replaced before it was read. So it then reads on to the
end, but only replaced keys, their orders and workers' names. If it gains nothing on those for 5 minutes, it fails and says so.
A timeout of the cluster was also reported as "cannot write FILE: None", and now gives its cause.

**Tests.** `tests/operations/test_whole_backups.py` and `tests/rounds/test_restored_jobs.py`.

**Cost.** One more field of a job in format 4. Where a shard writes r times as fast as the backup reads, the file holds up to
1 + r + r² times the history that was there at its start.
