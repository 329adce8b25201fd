# Bug 3101: paused followers used up a shard's stored objects

**Found by** an independent tester, a model, in plain use. **Fixed.**

**How it showed.** With 64 paused followers and 6,400 objects in the store, the shard counted 411,218. No job could upload, and rounds sealed short.

**Cause.** Each follower was fed ahead until it alone held 50,000 objects. Nothing looked at the shard's total, of which drivers may have 100,000.

**Fix.** Past 50,000 in the whole shard, a paused follower is fed nothing, and any other 256 objects' worth when it has run out. Its backlog is safe in its source's history. This replaces the limit for each follower.
Feeding no paused follower at any time would be simpler, but its keys would then have no round to wait for.

**Cost.** On such a shard a follower with stored values waits one commit between batches. That was not timed.

**Test.** `tests/following/test_crowded_shards.py`.
