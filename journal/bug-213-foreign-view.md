# Bug 213: a node on another cluster's data folder deleted it, or imposed its view

**Found by** an independent model tester of the operator's tools.

**How it showed.** A restored cluster was started with the old volumes still mounted, and 21 of 21 logs and histories were swept. A leftover `view.json` revoked the new cluster's tokens.

**Cause.** The saved view named no cluster, and the sweep went by it alone.

**Fix.** The view's checksum covers the cluster's id (bug 120). A view of an earlier release has none, so the sweep also removes nothing while any log in the folder is another cluster's.

Such a view that is copied alone names nothing, so the folder must vouch for it. `init`, `restore`, `node add` and the end of the trial below leave the file `data/cluster-ID`, and from then on
a view with no checksum counts as lost. At the first start on an earlier release's folder, `node/old_view.py` keeps the view only if this cluster's log is there for a replica
that it gives the node. It must also share a node's name and address with `node.toml`, unless its catalog is on other nodes: then a cluster that was moved could not start without it.

A view that passed those checks used to be believed for good, and if its version was higher the catalog adopted it for every node. It is now on trial: the node goes by it,
but sweeps nothing, and passes it on only to a node that has none, where it is on trial too (bug 353). The watcher asks the catalog's leader. If that has another view which is no newer, the watcher
saves it, and the supervisor restarts the node's processes. A follower's older view proves nothing, since the follower may be behind.

**Limit.** Until the leader answers, no fix is possible. The folder is byte for byte that of a node whose own catalog made that view just before it stopped, and such a node
must keep its revocations. For the same reason a forced recovery of the catalog takes the newest view, on trial or not. `tests/known/test_213_foreign_view.py` shows the first.

**Test.** `tests/node/test_saved_view.py`.

**Cost.** One record of each log is read before a sweep. Each node adds one entry to the catalog's log at its upgrade.
