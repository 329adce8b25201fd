# Bug 231: a background task that an async handler started kept that task's slot for good

**Found by** an independent model tester of the changes to workers. The fix for bug 170 brought it, and no release had it.

**How it showed.** A handler started an uploader on first use, which looped on `asyncio.to_thread(queue.get)`. With one slot, the worker stayed live and graded nothing more.

**Cause.** Every call on a thread that was made in the handler's context counted as the task's code, so that threads left by `gather` would keep their slot.

**Fix.** `worker/offshoots.py` notes which of a handler's tasks and calls were ever given to `gather`, `wait` or `shield`. One that still runs and was
never waited for is in the background. Its calls keep no slot, and nor do those of the tasks that it starts. A time limit was not built: until it ran out, the slot would still be lost.

A wait by a task that is itself in the background does not count. A tester found later that it did.

A lasting task that the handler does wait on for a while, with `asyncio.wait`, cannot be told from an abandoned one. Both may sit in one call on a thread for good, and the second must keep its slot.
So the first does too, and the worker logs that. `tests/known/test_231_lasting_task.py` shows it. To free the slot when the call in hand returns would not help there, and would let an abandoned task's later calls run beyond `slots`.

**Without asyncio's private parts.** To tell an awaited `gather` or `shield` from one left in the background, the first fix read their closures and the future's
`_callbacks`. Python 3.14 changed those, and background work kept its slot again (bug 430). Letting every thread hold its slot would be 120 lines shorter, and was
rejected: it is this bug on every Python. The rule now needs only a future's public methods. A handler that has returned cannot still be waiting. So a wait was its own only if
something cut it short: asyncio took its callback off, as `wait` and `shield` do, or another of the handler's tasks or calls failed, which ends a `gather`.
That errs towards keeping the slot, when a handler has both a failed call and a `gather` that it never awaited.

**Tests.** `tests/worker/test_threads.py`, for both sides of that line.

**Cost.** A little for each task that a handler starts. Not measured.
