# Where three nodes break

## The questions

On one 32-core host the fleet, its relays and the nodes share the cores, so past the storm's load the fleet gives out first. It also has no network.

1. On three nodes of 8 cores, what is the most that keeps every promise through the storm's faults: in results a second, relays, open rounds, and one job's load? What runs out?
2. How few cores do the nodes need?
3. At twice each limit, is new work shed and nothing lost, and is service back within 5 s of the load's falling?
4. With one relay on each of 1,000 machines, does 0.9.0 with this release's changes keep every promise, with a p99 of 1,100 ms?

The first three take five groups side by side, each of three nodes and three to six machines for its fleet.
