# Replacing dead nodes

**The problem.** A model tester killed a node. A minute later three shards still had two replicas, beside spare nodes. `node remove` mended that in 3 s, but needs an operator.

**The choice.** The steward times each node's silence, and hands those past `replace_after` to the step that empties a leaving node. So the group's own leader
seats the new replica and drops the old one, and the view lists the old holder until the new replica is whole. It differs from a removal in three ways.

| A removal | A replacement | Why |
| --- | --- | --- |
| Drops the node | Leaves it listed | A silent node may only be cut off. If it were dropped, a split would shrink the cluster for good. |
| Moves a dead node's replica whatever its group's state | Waits for a majority of the group that is well and in reach | Across a split, the silent nodes may be the group's majority. They would find their replicas given away when it healed. |
| Goes ahead at the cost of a zone's majority | Never raises the [surplus](zones.md) | The loss of a zone would copy every shard's history twice, there and back. |

The first plan was to have the steward call `node remove`. It fails on all three, and was not built.

**The clock** is the steward's own, and is not replicated. A new leader of the catalog starts it again, which errs toward waiting. A gap between two looks counts for
2 s at most, so an outage of the whole cluster does not use the time up.

**It is off unless set.** It gains a third replica with no operator. But each move copies a shard's history, and only the operator knows how long a reboot takes.

**Tests.** `tests/promises/test_zones.py` cuts a node off under load for longer than the time, lets it return, and checks every promise.
`tests/catalog/test_replacing.py` splits four nodes so that the catalog and a shard have their majorities on different sides.
Both pass on three cores. On two cores of a host that withheld half of its CPU, the first once failed its checker, with findings that were not kept.

**What is left.** A node whose gateways run, but whose replicas cannot, is not dead, and keeps its replicas.
