# Bug 151: `job export` and `submit` lost output under `PYTHONUNBUFFERED`, and exited 0

Found by an independent model tester of the clients: 2 of 200 lines reached a non-blocking pipe.

Unbuffered, Python's text layer ignores how much the file took. Buffered, it fails on a full non-blocking pipe.
Every command that prints a result now writes through `streams.py`, which waits and finishes each write. A write that fails is an error with status 1.

**Test:** `tests/client/test_standard_streams.py`. **Cost:** none, as each line was already flushed.
