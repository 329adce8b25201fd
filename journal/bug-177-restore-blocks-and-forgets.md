# Bug 177: a restored job's inputs blocked its shard, and `restore` had three smaller faults

**Found by** an independent model tester who followed up the other testers' leads.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a restore, no job on a shard could submit until one job with 280 MB of inputs had run. | Inputs that had been shelved, and did not count, came back to the queue and counted. | `excuse_excess` counts only what submits could have put there. It works from the inputs alone, so earlier backups gain too. |
| A `restore` that got SIGHUP or SIGKILL could not be run again. | Its hidden draft counted as the folder's content. | SIGHUP cleans up. A restore locks the folder and removes a dead one's draft. The refusal names a file. |
| A restored cluster forgot `--shards`, and `--replicas` was refused. | The file did not say that the number was fixed. | Its head does, and `restore` has the option. |
| `restore` ran out of files at about 340 shards. | It kept every shard's history open. | It keeps one open. |

**Tests.** `tests/rounds/test_restored_jobs.py` for the inputs, and `tests/operations/test_whole_backups.py` for the rest.

**Cost.** Excused inputs stay in memory and in snapshots until their rounds seal. A backup of an earlier release does not say
whether its shards were fixed, and its cluster may grow.
