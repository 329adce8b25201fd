# Bug 863: keys that were queued with no version made a call choose `(none)`

**Found by** an independent model tester of the clients.

**How it showed.** `map` of a closed job's queued keys raised `JobClosed`, though all were then graded. An HTTP batch with one such key, in a job with no workers, was bound to workers that state no version, and sealed short beside those that came.

**Cause.** With no version served, an unbound input was taken for a grade of release 0.1.0, which names no version either. A round that was short for lack of workers had the same effect.

**Fix.** Only settled grades count as such. With no grade stored, a batch gets 429. A closed job's unbound keys go to the version that would run them.

**Tests.** `tests/client/test_unbound_keys.py`.

**Cost.** With no worker live, a batch whose keys have only short rounds now gets 429 too.
