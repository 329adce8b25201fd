# Bug 550: an idle async generator cannot be closed once its `map` is left

**Found by** an independent model tester of the clients, after [bug 281](bug-281-left-generator.md). **It is open.**

**How it shows.** `RuntimeError: asynchronous generator is already running`, from the program's own `aclose` or read. Nothing is lost.

**Cause.** Seals are given while a source is idle, so `map` can be left in the middle of a read. That read goes on, for the generator's next `map`.

**Tried.** Stepping the read by hand, and then dropping or closing its awaitable, so that the generator would be merely suspended. In Python 3.11 it still counts as running until it yields or ends.
Only a cancel ends the read, and that ends the generator and loses its other inputs, which was bug 281. So no fix keeps both promises.

A failed `throw` on the read's awaitable does clear that flag in CPython, and `aclose` then works on a generator that awaits a queue. But it closes the inner coroutines without cancelling them.
With `asyncio.wait_for(queue.get(), 60)`, the inner task lived on and took the queue's next input, which was lost in silence. The error is better than that.

**Test.** `tests/known/test_281_generator_in_a_read.py`.
