# Bug 532: the command line and the client made false reports

**Found by** an independent model tester of the clients.

| How it showed | Cause | Fix |
| --- | --- | --- |
| "Time ran out before -50 records", or before 1, with no timeout. | A timeout was inferred from the file's count, which took in a row of spaces, and not appended records. | It is told only with `--timeout`. The skim skips such rows, and [appended records](bug-527-changing-files.md) wait. |
| A changed key hid a real timeout. So did a run that had taken every record. | The conflict was raised first, and stopped rounds were not counted. | The timeout is told first, and counts stopped rounds. |
| The command after "To see why" failed. | A withdrawn round is not found by its key. | It names the round then, and also with `--version`. Every suggested command keeps a given `--profile`. |
| `to_dict()` had a number for a key, and HTTP text. | It took the key as `map` was given it. | It has the record's. |
| `job update --budget usd=3` dropped the budget of tokens. | It replaced the mapping. | It changes only the names given, and `NAME=none` removes one. |

**Tests.** `tests/client/test_true_reports.py`.

**Cost.** A script that dropped a budget by leaving it out must now say `NAME=none`. Two `job update --budget` at the same moment can still lose one's change.
