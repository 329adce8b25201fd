# Bug 277: a chosen start that had passed in a pause put off a shorter period

**Found by** an independent model tester of the core, by reading.

**How it showed.** On a bench, an hourly job was paused over its `start_at`, resumed and changed to one second. It opened no round.

**Cause.** The resume moved the start on by a period, and it still counted as chosen, so `update(every=)` left it alone.

**Fix.** A start that is moved is no longer the chosen one.

**Test.** `tests/rounds/test_chosen_starts.py`.

**Cost.** None.
