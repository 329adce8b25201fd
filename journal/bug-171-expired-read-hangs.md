# Bug 171: on one node, a read past retention never ended

**Found by** an independent model tester of storage.

**How it showed.** `job.seal(1)` timed out with "history is on no replica that can be reached", where `Expired` was due.

**Cause.** A row that should exist and is absent may be damage, so only peers could confirm its absence, even in a group with none.

**Fix.** A replica that is its group's only member takes its own word. That covers the lone survivor of a forced recovery too.

**Test.** The lone replica in `tests/replica/test_healing.py`.

**Cost.** None.
