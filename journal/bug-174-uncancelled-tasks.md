# Bug 174: tasks of sealed rounds were never cancelled, and filled their workers

**Found by** an independent model tester of the client and worker libraries.

**How it showed.** Within 100 tasks, all 8 slots of a slower judge held tasks of rounds that had sealed them as `waiting`.

**Cause.** A seal cancelled only the seats that the leader knew to be held, and a gateway may have given out others since its last report. Cancels were also
lost if the gateway's session ended before the seal reached it, or the worker was between connections.

**Fix.** A seal cancels every seat that has no result, or has had two workers. A gateway that finds a round gone at the start of a session cancels it, unless
the round carries late work. For 15 s after a seal it also cancels that round's tasks as returning workers name them.

**Test.** `tests/seats/test_cancels.py`.

**Cost.** None known.
