# Bug 374: a worker was live seconds before it could run an isolated task

**Found by** CI, where `test_a_task_runs_again_while_the_deadline_allows[isolated]` failed once in several runs.

**How it showed.** The first round of a worker with an isolated handler sealed at its deadline of 4 s, and the handler had never run.

**Cause.** The worker connected as soon as it had forked the forker. The forker then searched its heap for queues, locks, files and generators, once for each kind.
This round's fixes had raised that to over 30 searches: 2.2 s in a process of 239,000 objects, and more in proportion. Tasks waited meanwhile.

**Wrong guess.** A lock that another thread held at the fork. Timing the forker's start showed that none was needed.

**Fix.** The forker says when it is ready, and the worker connects only then. A drain, or the forker's death, still ends it meanwhile. All the searches share one listing of the heap.

**Test.** `test_a_worker_connects_only_once_it_can_start_processes` in `tests/worker/test_children.py`.

**Cost.** Such a worker connects later by the time of that one listing: 0.24 s for the same heap.
