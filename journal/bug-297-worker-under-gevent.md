# Bug 297: under gevent a worker crashed, or stayed live and graded nothing

**Found by** an independent model tester of public reports, and a model developer who followed that lead.

**How it showed.** After `monkey.patch_all()`, `run()` raised "Event loop is closed". With `thread=False`, the worker was live and no plain handler ever ran.

**Cause.** gevent made the heartbeats' thread a greenlet. And it replaced `queue.SimpleQueue` with one that cannot wake another thread.

**Fix.** Plain handlers are fed through the original queue, so a worker serves under gevent while threads are left unpatched. With them patched it raises `Invalid` and says so.
To run on greenlets was not tried: any handler that computes would stop the heartbeats, and rounds would seal without the worker.

**Test.** `test_under_gevent_a_worker_works_or_says_how_to_patch` in `tests/worker/test_staying_useful.py`.

**Cost.** None.
