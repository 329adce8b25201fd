# Bug 900: an upgrade could pass over a replica that was still checking its log, and advised giving up data

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** On a cluster that 0.5.0 had renumbered, replicas worked for up to two minutes and logged nothing. Meanwhile a peer advised `recover --accept-data-loss`, with every node running and nothing lost.
By reading, its peers waited only 60 to 70 s for a state that could be the only sound one.

**Cause.** The review runs before the replica listens, so its peers took it for one whose node is down.

**Fix.** Peers hear a running node's gateways and front. While such a node's replica is silent, the upgrade's waits do not run, and the alarm says to wait for it.
The replica logs what it is about to do, and `status` says why the shard does not serve. Otherwise the advice is given only for replicas that are gone for good.

A reviewer also saw that history which a mend had set aside stayed on a node that its shard had left. It now goes with the rest.

**Tests.** `tests/replica/test_slow_starts.py` and `tests/node/test_sweeping.py`.

**Cost.** A replica that crashes at every start can hold up its shard's upgrade for 15 minutes, unless its node is stopped. The review is no quicker.
