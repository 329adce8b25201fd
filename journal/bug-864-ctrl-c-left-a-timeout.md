# Bug 864: Ctrl-C in `submit --timeout` lost the rounds that had started

**Found by** an independent model tester of the clients.

**How it showed.** The command said that they would run on, and all eight sealed short at its timeout.

**Cause.** Since the fix of bug 541, a `map` that is left hands its timeout to the cluster.

**Fix.** A run's own withdrawal ends that timeout.

**Test.** `tests/client/test_interrupted_timeout.py`.

**Cost.** Shard format 8.
