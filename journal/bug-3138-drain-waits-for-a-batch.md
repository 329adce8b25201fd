# Bug 3138: a drain waited out `batch_wait`

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** With `batch_wait=12`, a draining worker idled for its grace and gave up three instant tasks.

**Cause.** The wait looked only at the clock.

**Fix.** A drain ends the wait.

**Test.** `tests/worker/test_batches.py`.
