# Bug 212: after a recovery of the catalog, the relister deleted a sound shard's job

**Found by** an independent model tester of the operator's tools, in the first form of the fix for bug 104.

**How it showed.** A shard was switched off during the recovery. Its driver restarted and made the job anew. When the shard returned, the first job was deleted with its seals.

**Cause.** Of two jobs with one name, the older was taken to have been deleted. That is false when the newer was made while the older was out of reach.

**Fix.** The relister deletes nothing that a shard has. It renames the older job `NAME~ID` in its shard, so that lists and backups keep both, and logs a warning. Old handles go on working, deletes too. Refusing new names until every shard is back would stop a cluster whose shard is really gone.

**Test.** `test_a_job_whose_name_was_taken_while_its_shard_was_away_is_kept_under_another`.

**Cost.** A new field in a shard's `ChangeJob`. A deleted job that a recovery revives runs until it is deleted again.
