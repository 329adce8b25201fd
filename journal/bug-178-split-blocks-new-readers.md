# Bug 178: in a split, no new reader could open a job whose shard was on the other side from the catalog

**Found by** an independent model tester of power and network faults.

**How it showed.** `job(name)` timed out, though an older handle read the job's seals on time.

**Cause.** One front had to reach both leaders, and a client can only move the whole call.

**Fix.** A front that reaches no leader of the catalog asks the shards that it does reach for the name, and attaches if one has it. That serves HTTP too. A job exists exactly while its shard has it (bug 201), so the answer is the same.

**Test.** `test_a_node_that_is_cut_off_from_the_catalog_attaches_through_the_shard`.

**Cost.** While the catalog is out of reach, each attach asks every shard.

## Creating, deleting and listing

- **Listing** is in pages, and a front now gives a page only of the shards that it reaches. The client moves to another node for the rest.
- **Deleting** needs only the shard. The catalog may still have the job as being created, and would then make it again once the shard had forgotten it. So the shard keeps
  the id in `still_listed` until the steward has dropped the name and says so.
- **Creating** places the job on a shard that the front reaches. That also keeps new jobs off a shard that has lost its majority.

**Limits.** A caller that reaches only one side cannot list, since the other side may have created or deleted anything. Nor can it create without the catalog, since the other side may have
given out the same name. One HTTP request reaches one node, so it is such a caller.

**Not done.** If no shard at all is led on the catalog's side, a create waits. The client could carry the listing across, if the front signed it. `init` puts shard 1 on the catalog's nodes,
so this takes a cluster whose replicas have moved.

That design was worked through and not built. A signed listing can arrive at any later time. If the split heals, the job is deleted, and the listing then reaches a node
that lacks the catalog, the shard makes a deleted job again, under a name that another may have. A front that creates a job guards against that by asking the catalog afterwards,
which this one cannot. To be safe, the client would cross the split three times, to bind the listing to the shard's clock, and every delete would leave a mark in the shard.
A mistake there is a wrong answer, where today there is only a wait. `tests/known/test_178_no_shard_beside_the_catalog.py` shows it.

**Test.** `tests/front/test_splits.py` and `tests/rounds/test_deleted_alone.py`. It was also tried on four nodes with a real split.

**Cost.** A list takes one more call. While a shard has no leader, a create takes 0.3 s longer. Shard format 4 and catalog format 4 gain fields.
