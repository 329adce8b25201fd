# Bug 331: under gevent, a worker died when its commands or isolated processes ended

**Found by** an independent model tester of clients and workers. The fix for bug 297 missed it.

**How it showed.** With the documented patch, a command that exits after each task graded 0 to 6 of 40 inputs. The worker then exited, and blamed a lack of memory.

**Cause.** gevent's `fork` and `poll` waited for the forker's children behind its back. The forker then killed a process that was gone, and crashed.

**Fix.** The forker forks, waits, polls and closes with the calls that gevent replaced, so gevent's loop never runs there.

**A wrong guess.** At first `os.close` was left alone. gevent puts that off until its loop runs, so the forker kept every child's pipes.

gevent itself can start a subprocess only from the main thread. The manual now says so.

**Test.** `test_under_gevent_a_worker_outlives_its_processes` in `tests/worker/test_staying_useful.py`.

**Cost.** None known.
