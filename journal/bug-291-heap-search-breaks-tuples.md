# Bug 291: as PID 1, a search of the heap made sound handlers raise `SystemError`

**Found by** an independent model tester of clients and workers. The fix for bug 169 brought it, and no release had it.

**How it showed.** 3 of 160 sound inputs were short, in a worker whose handlers left orphans.

**Cause.** To find an orphan's `Popen`, the worker listed every object while other threads ran. A tuple that one was still building then had a second reference, and could not be resized.

**Fix.** Every such search runs inside one native call, so no other thread runs meanwhile. Orphans need only one, since each later `Popen` notes itself.
A first try used `itertools.tee`, which found its own buffer in the heap and so kept every object alive.

**Test.** `test_a_search_of_the_heap_spoils_no_tuple_that_another_thread_is_building` in `tests/worker/test_staying_useful.py`.

**Cost.** A search holds the GIL throughout. In the worker's own process those come at its start. Not measured.
