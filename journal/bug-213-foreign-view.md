# Bug 213: a node on another cluster's data folder deleted it, or imposed its view

**Found by** an independent model tester of the operator's tools.

**How it showed.** A restored cluster was started with the old volumes still mounted, and 21 of 21 logs and histories were swept. A leftover `view.json` revoked the new cluster's tokens.

**Cause.** The saved view named no cluster, and the sweep went by it alone.

**Fix.** The view's checksum covers the cluster's id (bug 120). A view of an earlier release has none, so the sweep also removes nothing while any log in the folder is another cluster's.

Such a view that is copied alone names nothing, so the folder must vouch for it. `init`, `restore`, `node add` and the first start leave the file `data/cluster-ID`, and from then on
a view with no checksum counts as lost. At the first start on an earlier release's folder, `node/old_view.py` keeps the view only if this cluster's log is there for a replica
that it gives the node. It must also share a node's name and address with `node.toml`, unless its catalog is on other nodes: then a cluster that was moved could not start without it.

**Limit.** A view that is copied into a folder between its last run under an earlier release and its first under this one is believed if it passes those checks. Until the catalog answers,
the node has nothing else to go by, and dropping every old view would let a node that is cut off forget its revocations.

**Test.** `tests/node/test_saved_view.py`.

**Cost.** One record of each log is read before a sweep.
