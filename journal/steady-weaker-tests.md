# Was any test made weaker since 0.8.0?

**The problem.** The work that replaced guesses with rules deleted or shortened over thirty test files, and nobody had checked that what they showed is still tested, or no longer promised.

**The method.** Each file that `git diff 9529480a -- tests` deletes or shortens by over five lines was read, and the names of tests that are gone from other files were listed. Nine files of deleted expected failures were run on today's code.
Tests that kept their names and their length were not read again.

## Put back

All of these pass, so none hid a bug.

| What was lost | Now |
| --- | --- |
| A drained worker's process ends within its grace of 2 s. Only its exit hook was held to that. | A `timed` case of `test_sigterm_drains`. In 24 runs under injected stalls it took 1.04 to 1.50 s. |
| A run keeps to its version when the job's earlier grader comes back, also through an election. | `tests/seats/test_backlogs.py` |
| It does so while its workers pause beside another version's. | The same |
| Another version's worker uses up no backlog while its own workers restart. | The same |
| Rounds that opened with no worker are graded in time when slow versions come together. | `tests/seats/test_versions.py` |
| Inputs that start without workers keep to their job's `rate`. | `tests/seats/test_absent_fleets.py` |

## Gone with a rule that the contract dropped

| Tests | What they pinned | What tests the new rule |
| --- | --- | --- |
| `test_undecided_batches`, `test_guessed_versions`, `test_failing_version`, `test_late_trials`, `test_runs_beside_others`, `test_unchosen`; parts of `test_paid_once`, `test_one_chooser`, `test_questions`, `test_smoke_tests` and `test_absent_version`; the expected failures of 142, 167 and 526 | Canaries, probes, trials and ranking by keys. [One rule](one-version-rule.md) refuses to guess. | `test_one_chooser`, `test_backlogs`, `test_chosen_versions` |
| Parts of `test_absent_fleets`; 350, and two of 524 | When a backlog with no workers seals short. It [waits](backlogs-wait.md). | `test_backlogs`, `test_restored_jobs` |
| `test_held_requests`, `test_late_requests`, `test_held_records`; both of 111 | Refusing a request for its age. It [carries a tag](if-match.md). | `test_tags` has each kind of request, and a frozen node. |
| Parts of `test_changed_state` and `test_sharing`, `test_left_behind` | What a copy cannot carry. The program [runs again](running-again.md). | The same files, where most refusals became right answers. |
| 503, 1261, and the saves of 813 | Saves that never left a worker. Only [confirmed](confirmed-saves.md) ones are promised. The first two still show. | `test_confirmations`, `test_confirmed_saves` |
| Both of 134; parts of `test_full_links` and `test_stranded` | Heartbeats under a held GIL, and special waits. [Every silence](every-silence.md) gets the patience. 134 still shows, as the manual says. | The same two files, `test_heartbeats` |
| The count of 813 | After a restart, the count lacks a slow gateway's workers. It still does, and the manual says that live means heard from. | `test_count` asserts today's behaviour. |

`test_full_fleet` only lost its helper to `judges.py`, and gained the mark `timed`. `test_doubts` tested a class that is gone.

## Fixed, with ordinary tests in their place

The deleted expected failures of 523 (both) and 531 now pass. Those of 525 are among the programs of `test_same_answers`, that of 1123 is `test_dead_machines`, 524's jump in price is in `test_budgets`, and 514's foreign view is in `test_saved_view`.

## Looser, and left so

- **Three tests of budgets** followed the rule that bounds an overrun by the slots. A round may now be left unfinished once the margin is used, which the manual says. A far-off budget may cost 11% of the tasks, where it cost one for each slot.
- **Two rules of style** went from `test_layers`: 500 lines to a file, and 20 modules to a folder. They are no promise, and a review found that they bent the code. 25 files are now longer.
- `test_periodic_rounds_leave_a_broken_version` has a deadline of 5 s, for 1 s. It counts short rounds, and judges no time.
