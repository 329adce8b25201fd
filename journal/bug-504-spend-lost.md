# Bug 504: spend was lost, so budgets were passed

**Found by** an independent model tester of workers and connectors.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With 200 names, 630 of 2,000 budgeted tokens were counted. | The worker dropped any spend that took its account past 64 names. | What does not fit waits for the next account, and the shard chooses the names to keep. |
| A command's oversized save, or a `null` amount, lost the spend on its line. | The line was checked whole before any of it was kept. | Each sound amount counts first, in `task.spend` too. `null` is not set. Lines behind a bad one are still read. |
| After an outage of half an hour, 32 of 1,830 were counted. | An account was given up by the age of its oldest spend. | An amount joins an account only as it is sent, and an account with no answer for a minute takes no more. |

**What is left.** What was sent in the first minute of such an outage is still given up after half an hour, as the manual says: the shard may have counted it, and forgets that it did.
A worker keeps at most 10,000 waiting names for a job.

**A false alarm.** Two runs of the half-hour outage never sealed their round. The second kept its log: other clusters on that machine had taken its ports meanwhile. Their refusals ended the worker, as the manual says they do. With ports of their own, three runs on 0.6.0 each counted 1,830 of 1,830.

**Tests.** `tests/seats/test_saves_and_spend.py` and `tests/worker/test_last_notes.py`.

**Cost.** Each 64 names take a commit. A worker that is killed over a minute into an outage loses what it was holding back, which its gateway might have kept. No format changed. Speed is not measured.
