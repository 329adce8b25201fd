# Bug 860: `enqueue` bound its queue to a version that was failing the job

**Found by** an independent model tester of the clients.

**How it showed.** The version of the job's last grade had broken, and its fix was live beside it. With tasks of over 5 s, or in a paused job, 51 of 60 detached records were short.

**Cause.** The job's last grade proved a version for ever. The driver's trial had shown nothing in time, and the shard took that version with none of its own.

**Fix.** One rule, `Fleet.proven`, serves drivers and the shard. The last grade proves nothing for inputs that were submitted after its version had begun to fail. Those get a trial.
Inputs that were queued already keep to it, and `enqueue` names the version once its first inputs have a grade, so a bad row splits no run.
By reading, a version was also favoured for having left the run's keys short. It now needs a grade of one.

**Weighed and dropped.** Binding the queue whenever a grade settles. A paused job's last open round would bind it to workers that are about to be replaced.

**After an election** the last grade counted again, since only the leader knew of the failures. From shard format 9, a job notes up to eight versions that have let a round down since their last grade: `rounds/replicated/versions/failing.py`.
A new leader takes each for one bad round, as the log does not say which were bad inputs.

**Tests.** `tests/seats/test_failing_version.py`.

**Cost.** While several versions are served, a run that follows a bad round starts with eight inputs. An undecided `enqueue` looks up 16 keys for each batch. Not measured.
