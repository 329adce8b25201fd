# Bug 215: running workers and drivers never reached a node that took an earlier one's name

**Found by** an independent model tester of the operator's tools.

**How it showed.** Four nodes were replaced in turn, each under its own name at a new address. The fleet piled onto the last
old node. When that left, no worker was live, and the driver's calls timed out.

**Cause.** A profile's address always won for a name, since it may lead through a proxy. Only nodes knew of former addresses.

**Fix.** `Welcome` and `ClusterInfo` carry the former addresses of names that are in use again, and a profile's address does
not win if it is one of them. That covers workers, relays, clients and the JavaScript example. `node add` says that workers
of earlier releases need a new profile. Trying both addresses was rejected: it would go round a proxy, and lengthen a worker's way back.

The same tester noticed that `renew`, `node add` and `node remove` edited only the three profiles that `init` wrote, though
they speak of the profiles in the folder. They now edit each one there that belongs to the cluster.

**Tests.** `tests/operations/test_profiles_follow.py`.

**Cost.** An optional key in WELCOME. The worker protocol stays at 1.
