# Bug 550: a create waits out some splits, and an HTTP stream is silent while its node is frozen

**Found in** the project's own records, by a model reviewer. Both were looked at again, and neither is fixed. Each costs time, and never a right answer.

**A create in a split** waits if no node reaches both the catalog's majority and some shard's. The name can be given only on one side, and the job made only on the other, so the client would have to carry the creation across.
[Bug 178](bug-178-split-blocks-new-readers.md) has that design, and how it could bring back a deleted job. Returning the job once the catalog lists it would only move the wait: its first submit would get a false `NotFound` from the shard.
No code was tried. `tests/known/test_178_no_shard_beside_the_catalog.py` shows it.

**A frozen node's stream** cannot be mended by any node, for the reason in [bug 188](bug-188-frozen-stream.md). `tests/known/test_188_frozen_stream.py` now shows it.
