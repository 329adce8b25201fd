# Bug 290: with `attempts=1`, a command that exited during a drain ran twice for one seat

**Found by** a model developer, by reading.

**How it showed.** SIGTERM reached both a worker and its command, and the worker gave the task to a new copy.

**Cause.** A drain must lose no task, and the worker did not know the job's `attempts`. An async handler that the program cancelled was run again in the same way.

**Fix.** An offer now says whether its job has one attempt, to workers that ask. Such a task fails in place of running again, unless the command had read none of it.
To give the seat back in every case would have lost the task of a job whose only worker is draining.

**Test.** `tests/worker/test_one_attempt.py` and `tests/gateway/test_offer_items.py`.

**Cost.** An optional field each in HELLO, an offer and a round's terms. It needs both the worker and the nodes to be of this release.
