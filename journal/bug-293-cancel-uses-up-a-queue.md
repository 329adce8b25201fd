# Bug 293: each cancel could use up a place in a bounded `multiprocessing.Queue`, until every isolated task hung

**Found by** an independent model tester of clients and workers. Earlier releases have it.

**How it showed.** After 20 to 40 cancels, 5 of 5 sound rounds were short, and the worker stayed live.

**Cause.** `put` takes a place before it pickles its item, and a process could be killed in between. A crash also lost the places of its unsent items.

**Fix.** All of a `put` is one step, which a cancel waits for. The places of unsent items are on the record, and are given back.

**Test.** `test_a_cancel_during_a_put_costs_a_queue_none_of_its_places` and the test after it, in `tests/worker/test_shared_locks.py`.

**Cost.** A cancel also waits for an item to be pickled.
