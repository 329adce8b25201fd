# Bug 801: `recover` started a shard empty beside a replica that had everything

**Found by** an independent model tester of the operator's tools.

**How it showed.** All three nodes of a shard went down, and the operator removed them. One was mended and started, and `recover` was run. The job and its 200 seals were gone, and the whole copy was then swept from that node's disk.

**Cause.** A forced candidate asked only the replicas that its own log seats. An empty one asked the newly wanted nodes, which were all empty. The old replica asked only its old peers. Each side forced an epoch, and the empty one's was higher.

**Fix.** The command sees every replica, so its order names *witnesses*: those that have a log, and that some other has no seat for. A candidate asks them too, passes the order on to them, and cannot be forced until each has accepted its log.
A replica that the view no longer lists has no link from the rest, so it is a witness only if it is ahead of them all. The command also now refuses if a running node's replica is silent while it is being moved away, as it did for the others.

**Weighed and dropped.** Not moving the replicas of a group with no leader would cure only this trigger. A move that is under way when the nodes fail leaves the same state.

**Test.** `tests/consensus/test_witnesses.py`.

**Cost.** A field in link protocol 7. If a witness fails after the command has looked, the command must be run again.
