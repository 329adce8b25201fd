# Bug 207: an async handler behind a plain decorator was never cancelled

**Found by** an independent model tester of clients and workers.

**How it showed.** Two calls hung past their deadlines and kept both slots, so a later sound input was short.

**Cause.** Such a handler counts as plain. Its thread waits for the coroutine on the loop, and stopping a plain handler did nothing.

**Fix.** The coroutine is cancelled. Its calls on other threads now hold its slot too, as any async handler's do.

**Test.** `test_an_async_handler_behind_a_plain_decorator_is_cancelled` in `tests/worker/test_staying_useful.py`.

**Cost.** Not measured.
