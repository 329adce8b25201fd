# Bug 3133: a hung batch call swallowed inputs without end

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** One plain call hung, on one of two workers. 116 of 1,200 inputs sealed short, up to the end of the run.

**Cause.** Each task is a coroutine, which gave its slot back when it was cancelled, though the one thread for calls was stuck. So the worker went on taking tasks.

**Fix.** An ended task keeps its slot while a plain call runs for it, or for no live task. The worker then fills up as one with hung threads does, and logs the same warning.
Giving back the gathered tasks at once would spare a few more inputs, but a call that is only slow looks the same.

**Test.** `tests/worker/test_batches.py`.
