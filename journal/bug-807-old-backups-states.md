# Bug 807: an old backup's saved states were dropped or misplaced in silence

**Found by** an independent model tester of the operator's tools.

**How it showed.** A task was open in a backup by 0.4.0 or 0.5.0. After the restore it started afresh, if its job named no version and had no grade, or had ever been updated.
If the job had been rolled back from `v2`, the state of `v2` went to `v1`.

**Cause.** Such a backup does not say who saved a state. Bug 505's fix guessed from the job's first definition, and told nobody.

**Fix.** The guess now uses the version of the last grade, if that came before the open rounds. `restore` names each job whose states it guesses at, and what to do about a roll-back.
`--same-workers` hands on all of them.

**What was weighed.** Handing on every state by default brings back bug 505's wrong grade. Where no round has graded, the backups of a job whose fleet changed and of one whose fleet did not are the same,
so only the operator can tell. The same holds for a roll-back with no grade in between.

**Tests.** `test_an_old_backups_state_goes_to_the_version_that_graded_before_it` in `tests/seats/test_restored_rounds.py`, and `test_states_that_an_old_backup_does_not_mark_are_named_or_handed_on` in `tests/operations/test_whole_backups.py`.

**Cost.** One more option. No format changes.
