# Bug 182: a slow create shifted a job's whole schedule

**Found by** the developers, who had mended the same fault in `resume` and left this one in the manual.

**Cause.** `start_at` went to the catalog as a duration, since the shard is not known until the job is made. Any wait on the way was added to every start.

**Fix.** A client that has made the job then puts `start_at` on the shard's clock, as `resume` does. The shard ignores that once the job has begun.
Over HTTP `start_in` is a duration, and counts from its arrival at the node, also while the change waits its turn there.

**Tests.** The first of `tests/client/test_starts.py`, and `tests/rounds/test_chosen_starts.py`.

**Cost.** Five more trips for a create with `start_at`.
