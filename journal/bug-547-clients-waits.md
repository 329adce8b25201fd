# Bug 547: clients' waits ended late or wrongly

**Found by** an independent model tester of the clients.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A reader got a seal 17 s after `info()` showed it. | Rounds that settled as withdrawn seal in an entry with no seal, and only seals woke readers. | Readers are woken whenever their job's count of sealed rounds moves, or it ends. |
| One wait for round 20,270,109 failed other callers' waits. | All shared one poll, whose bitmap spanned the gap. | Only rounds in the same stretch of 262,144 share a poll, or its failure. |
| Ctrl-C in `submit --detach` withdrew nothing, and exited 1. | Its inputs had no owner, and the handler was only around `map`. | Both ways have an owner, and one handler. |

**Tests.** `tests/replica/test_woken_readers.py`, `tests/client/test_far_rounds.py` and `tests/client/test_true_reports.py`.

**Cost.** After each step a leader compares two numbers for each job that has a waiting reader. A run that shares a detached run's queued input now logs that it does.
Each detached run counts among the 4,096 that one job may have queued on disk. Not measured.
