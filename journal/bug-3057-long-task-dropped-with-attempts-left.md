# Bug 3057: a long task is dropped with attempts left (open)

**Found by** an independent model tester, on 0.8.0.

**How it shows.** One seat, three workers, `attempts=8`, `task_timeout=2`, and a task of 9 s that saves as it goes. It gets 3 attempts and seals short after 6 s of 60. `explain` blamed the input.

**Cause.** A contribution is one worker's result for one seat, and its outcome never changes. A timeout is such an outcome. So a worker that ran the seat again would get its old refusal, and gateways never offer it.

**What was done.** The guide now says how many workers such a task needs, and `explain` names the timeout and the cure. That is no fix, and the tester's script still shows the bug.

**What a fix needs.** Neither was tried.

- Outcomes by seat, worker *and attempt*. That changes the sheet of results, its native pass, the log, retired outcomes, and the receipts that workers keep.
- Or the worker runs its own timed-out task again without reporting it. It cannot know whether another worker is free, and a hung provider would then hold the seat for every attempt.

**Test.** `tests/known/test_3057_long_task_on_few_workers.py`, an expected failure.
