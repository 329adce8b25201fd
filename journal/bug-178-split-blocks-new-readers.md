# Bug 178: in a split, no new reader could open a job whose shard was on the other side from the catalog

**Found by** an independent model tester of power and network faults.

**How it showed.** `job(name)` timed out, though an older handle read the job's seals on time.

**Cause.** One front had to reach both leaders, and a client can only move the whole call.

**Fix.** A front that reaches no leader of the catalog asks the shards that it does reach for the name, and attaches if one has it. That serves HTTP too. A job exists exactly while its shard has it (bug 201), so the answer is the same. Creating, deleting and listing still need the catalog.

**Test.** `test_a_node_that_is_cut_off_from_the_catalog_attaches_through_the_shard`.

**Cost.** While the catalog is out of reach, each attach asks every shard.
