# Bug 216: a node whose folder `node add` had written again never rejoined an added shard

**Found by** an independent model tester of the operator's tools, as a regression of the fix for bug 104.

**How it showed.** The node stayed `recovering` until it was restarted once more.

**Cause.** Its settings listed it in the shard, so the replica started before the node had a view, with a `born` of 0 that every peer refused.

**Fix.** New settings leave the node out of added shards. Those replicas start when the view arrives.

**Test.** `test_a_folder_that_is_written_again_starts_no_added_shard_before_it_has_the_view`.

**Cost.** None.
