# Bug 510: a revoked token still worked at a node that was cut off from the catalog

**Found by** an independent model tester of the operator's tools.

**How it showed.** Of five nodes with three replicas a group, one reached a shard's leader but no catalog replica. A worker that was started there after its token's revocation got inputs, and its results sealed. A revoked reader read new seals from that node's follower.

**Cause.** Only the catalog's replicas told of revocations. A shard's leader checked the calls that a front passed on, but trusted each gateway's check of its workers, and each follower's of its readers.

**Fix.** Every shard replica sends `Revoked` on each of its links: first on a new one, and at once when it learns of more. A link keeps its order, so a gateway has dropped the token's workers and relays before it reads another task, and a follower and its front know before the leader's word that a read is current.
Followers pass it on, which covers a gateway that is bridged, and a leader that is itself cut off from the catalog. A view on trial is not passed on, as it may be another cluster's.

**Weighed and dropped.** Sending whole views would let a node's processes act on a layout that its watcher has not saved, and let one foreign view undo revocations elsewhere. What is heard this way can only add revocations, and gives way to a later view from the catalog.

**What remains.** A result that a gateway had sent before the notice reached it still counts. Its task was dealt before the leader knew.

**Tests.** `tests/faults/test_revoked_beyond_the_catalog.py` has a direct worker, a relayed one, a new one, a reader and a restart. Also `tests/front/test_heard_revocations.py`.

**Cost.** A new notice in link protocol 7. Each new link to a shard's replica carries the revoked ids once. Not measured.
