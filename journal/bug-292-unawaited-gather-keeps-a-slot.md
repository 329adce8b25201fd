# Bug 292: background loops that a handler started with `gather` kept its slot for good

**Found by** an independent model tester of clients and workers. The fix for bug 231 missed it, and no release had it.

**How it showed.** With one slot, every round after the first was short.

**Cause.** A task counted as waited for once `gather` was given it, even if nobody awaited the result.

**Fix.** `gather` and `shield` count only if their own future has ended or is being waited for.

**Test.** `tests/worker/test_threads.py`, for both sides of that line.

**Cost.** It reads the closures of asyncio's callbacks. Where those differ, a task keeps its slot, as before.
