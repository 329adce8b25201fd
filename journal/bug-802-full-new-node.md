# Bug 802: a node that was added with a full disk could not be removed

**Found by** an independent model tester of the operator's tools.

**How it showed.** The node was given replicas of three shards, and started none. No alarm was raised, and `node remove` never ended.

**Cause.** It could not save the view, so it ran no replica that could report its disk. Its gateways were heard, so it counted as up, and a node that is up gave up a replica only once its group was settled.
The group was waiting for that very node.

**Fix.** A leaving node that is still joining a group is replaced at once, whatever keeps it from joining. A node that has yet to get a replica refuses to start on a disk that takes no writes, and says so.

**Tests.** The last in `tests/catalog/test_layout.py`, and in `tests/node/test_supervisor.py`.

**Cost.** None.
