# Bug 866: removing a job's version left its queue bound to that version

**Found by** an independent model tester of the clients.

**How it showed.** After `update(version=None)`, 20 of 20 enqueued inputs were short beside another version's workers.

**Cause.** `enqueue` and HTTP batches took the job's version as their own choice, and stored it with each input.

**Fix.** They queue such inputs as unchosen, so each follows the job.

**Test.** `tests/client/test_unbound_keys.py`.

**Cost.** None.
