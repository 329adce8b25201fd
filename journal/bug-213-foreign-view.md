# Bug 213: a node on another cluster's data folder deleted it, or imposed its view

**Found by** an independent model tester of the operator's tools.

**How it showed.** A restored cluster was started with the old volumes still mounted, and 21 of 21 logs and histories were swept. A leftover `view.json` revoked the new cluster's tokens.

**Cause.** The saved view named no cluster, and the sweep went by it alone.

**Fix.** The view's checksum covers the cluster's id (bug 120). A view of an earlier release has none, so the sweep also removes nothing while any log in the folder is another cluster's. Such a view that is copied alone into a new folder cannot be told from the node's own, and is still believed.

**Test.** `test_another_clusters_files_are_never_swept`.

**Cost.** One record of each log is read before a sweep.
