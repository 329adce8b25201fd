# Bug 171: the client hung under gevent, and gave up after its own suspension

**Found by** an independent model tester of the command line and reports.

- **Ctrl-Z.** After 12 s of suspension, `submit` said that the cluster had not answered. A deadline counted time in which the program could not read its replies. Deadlines now use the connection's clock, on which a stall of over 1 s counts as 0.25 s.
- **gevent.** `connect` never returned. Its thread was a greenlet, which uvloop never leaves. In a patched program the client now takes a real thread, and asyncio's own loop.

**Wrong guesses.** uvloop on a real thread serves calls, but would starve that thread's greenlets, which look up names. Two threads that made their first hubs at once deadlocked on gevent's imports. An untimed wait for another thread raises `LoopExit`.

**Tests.** `test_a_programs_own_pause_does_not_use_up_a_timeout` and `test_the_blocking_client_works_under_gevent`.

**Cost.** A program that blocks its own loop for seconds sees its timeouts later. gevent is a new dependency of the tests.
