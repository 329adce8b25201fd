# Bug 232: a worker that was stuck on the GIL stayed live, and made other jobs' rounds short

**Found by** an independent model tester of the changes to workers. The first fix for bug 134 brought it, and no release had it.

**How it showed.** A regular expression backtracked without end on one input with a deadline of 10 minutes. Then 16 of 60 rounds of another job were short, beside two idle workers.

**Cause.** A second process carried the worker's connections, and repeated its last heartbeat up to the last deadline of its tasks. The gateway saw a well worker with free slots.

**Fix.** That process is gone, and [bug 134](bug-134-worker-stops-its-heartbeats.md) is fixed by shorter turns at the GIL. A heartbeat again shows that the worker can run.
The process had also cost about a quarter of a worker's tasks a second, 17 MB, and [a second descriptor](bug-234-two-descriptors-a-worker.md) for each connection.

**Tests.** `test_a_worker_that_is_stuck_on_the_gil_falls_silent_though_its_task_has_time_and_then_answers` in `tests/worker/test_heartbeats.py`.
`test_handlers_that_hold_the_gil_count_once` again asserts that the worker drops out, returns, and has its result counted.

**Cost.** One long native call drops its worker from the count, as in every release.
