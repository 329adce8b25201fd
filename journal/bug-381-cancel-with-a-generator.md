# Bug 381: `cancel` with a generator could hang a blocking client

**Found by** an independent model tester of the clients, in plain use.

**How it showed.** `job.cancel(key for key in keys if job.progress(key=key)...)` never returned, and nor did other threads' calls.

**Cause.** The keys were read on the client's own loop, for which the generator's calls then waited.

**Fix.** They are read on the caller's thread, as those of `map`, `details` and `contributors` are. No other call takes an iterable.

**Test.** `test_a_blocking_cancel_reads_its_keys_on_the_callers_thread` in `tests/client/test_ending_calls.py`.

**Cost.** None.
