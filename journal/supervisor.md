# Starting and supervising a node's processes

A default three-node cluster has 21 gateways, replicas and fronts. Tests start many clusters on two cores,
and a replica that crashes is out of its majority until it is back.

## Fork, not a fresh interpreter

Three runs each, pinned to two cores, before the front had its HTTP server.

| | Time | Memory (PSS) | One front |
| --- | --- | --- | --- |
| 21 interpreters, doing their imports and nothing else | 3.4 s | 534 MB | 170 to 190 ms to import |
| 3 supervisors that import once and fork, until every group has a leader | 1.1 to 1.2 s | 313 MB | 15 to 31 ms from SIGKILL to listening |

Adding up RSS counts the shared pages in every process, and gives 1,150 MB for the same forked cluster.

Forking is safe only without threads or an event loop, but following the catalog needs a loop. A separate
fork server would have put a process between the supervisor and its children. Instead the supervisor is a
plain loop over `sigtimedwait`, and one more child, the watcher, saves each view and signals. A slow sync of
that file then cannot delay a restart. The cost is that new code needs a restart of `serve`.

## No process left behind

Children ask for SIGKILL on their parent's death. That does not suit a local cluster's nodes, because the
signal comes when the *thread* that started them ends. Watching a pipe does not work in a paused node. So the
owner holds one end of a pipe whose other end is set, with `F_SETSIG`, to send SIGKILL to the node's group.

## Founding a shard once

A replica that founds a group votes at once with an empty log, so doing it twice could lose entries. A shard
added later looks new again to a node whose disk was wiped or rolled back.

| Rule | Verdict, by reasoning |
| --- | --- |
| Record the founding on disk | The record is rolled back with the rest. |
| Found on seeing the view change while running | A lagging catalog replica can show the same change twice. |
| Found only after a read through the log showed no such shard | Safe, but a new node can miss that moment, and if most founders do the shard never starts. |
| Claim it in the catalog's log with a nonce held in memory | Chosen. Only a node's first nonce is granted, and a retry is safe. |

A node that crashes between the grant and writing its file joins later like any empty disk. If most of a
shard's founders do so together, that shard does not start by itself; it has no jobs yet.
