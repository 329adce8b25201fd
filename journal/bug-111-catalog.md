# Bug 111: a late copy of a create brought back a deleted job (the catalog's side)

**Found by** an independent model tester of the clients.

**How it showed.** A create that lay in a paused node was answered by another. The job was deleted, the node thawed, and the job was there again.

**Cause.** Nothing told a late copy from a new call. `AddNode` and `RemoveNode` had the same fault.

**Fix.** A create first only attaches, and learns the last job id. It then names that as `seen`, and does nothing if a job with a higher id has gone since,
or a create was refused. A change of nodes names the view's version. A stale call is answered with the present number, so a live caller asks again and a late copy ends there.
Over HTTP the front is the caller. The catalog starts to track deleted ids at the first call with `seen`, so old entries replay as they did.

**Test.** The late copies in `tests/catalog/test_recovered.py` and `tests/front/test_stale_fronts.py`.

**Cost.** One more round trip and catalog entry for each create, and for each change of nodes.
