# Bugs 3009 and 3140: a folder that was not the store took values

**Found by** reading the contract (3009), and by three independent model testers, before stored values were released.

**How it showed.** With the store unmounted on one node, or on nodes of one machine, a round sealed `complete`, and its value was gone after the next mount.

**Cause.** A node made its mark afresh in any folder, and was content if it saw any other node's. So two machines with two nodes each could also use a folder each.

**Fix.** A node uses a folder only while it sees the marks of most of the catalog's nodes, which only one folder can have. It then notes that on its own disk, and never makes its mark again.
Marks are named after the cluster's setting, so the copies of a folder that a move leaves on each machine have none that count.

| Not chosen | Why |
| --- | --- |
| A mark that only `init` writes | `init` often runs where the store is not mounted. |
| Most of all the nodes | Nodes that were added and never started would stop the store. |

**What is left.** A single node whose store is not mounted at its very first start takes the mount point for it. It has an alarm once the real one hides that.

**Tests.** `tests/store/test_folder.py` and `tests/store/test_nodes.py`. A tester's script held in its one run.
