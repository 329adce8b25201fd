# Bug 550: a create waits out some splits, and an HTTP stream is silent while its node is frozen

**Found in** the project's own records, by a model reviewer. Each costs time, and never a right answer.

**A create in a split** waited if no node reached both the catalog's majority and some shard's. `init` puts a shard on the catalog's nodes, but adding and removing nodes moved it away.

**Fix.** The layout keeps one shard there, so any majority of the catalog is that shard's too. The busiest shards still move first, and a new shard can take over the place. A cluster that has no such shard moves its nearest one back.
[Bug 178](bug-178-split-blocks-new-readers.md) had weighed only letting the client carry the creation across, which could bring back a deleted job.
Pinning shard 1 outright would have left a new node with none of the existing jobs.

**Test.** `tests/catalog/test_companion.py`, which also splits four real nodes.

**Cost.** A cluster that lacks such a shard copies that shard's history once for each replica that moves. No format changes. A split that falls while those replicas move still blocks creates.

**A name whose job was deleted across the split** was not free until that healed, since the catalog could not hear of it. The client now carries a signed question to the shard's side, and its answer back: `front/notes.py`.
A deleted job stays deleted, so a late note has none of bug 178's risks. It costs a field in link protocol 9. `test_companion.py` and `tests/front/test_splits.py` show it. One HTTP request reaches one node, so it still waits: `tests/known/test_550_deleted_name_over_http.py`.

**What no fix can do.**
- A stream is silent while its node is frozen, or cut off from its reader: see [bug 188](bug-188-frozen-stream.md) and `tests/known/test_188_frozen_stream.py`.
  A node that is cut off only from its peers was never silent. It ended its streams with an `error` in 0.6 s: `tests/web/test_cut_off_stream.py`.
- The live count, and seats with no worker, stay unknown while dead nodes are a majority of some other group. The survivors hear just what they would if those nodes were alive across a split.
  There they would lead their shard, and must keep their workers to seal its rounds. So any number would be wrong in one of the two cases, and only an operator knows which.

`tests/known/test_178_splits.py` shows the count.
