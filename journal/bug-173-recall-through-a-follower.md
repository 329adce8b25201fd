# Bug 173: a very late result got no outcome while its gateway's link to the leader was cut

**Found by** a reading of the journal's open ends.

**Cause.** A result that is too old for the shard's memory is looked up in history. The gateway asked only the leader, and only by its own link.

**Fix.** With no leader in touch, it asks the shard's other replicas in turn. Each has the history, and refuses if it is behind.

**Test.** The last of `tests/wire/test_cut_links.py`. It was not tried on a whole cluster.

**Cost.** None.
