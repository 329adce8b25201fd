# Bug 136: a filtered live count was half or twice the truth after a node was lost

**Found by** independent model testers: one of seats and statuses, and one that checked a record of clients' calls.

**How it showed.** With 30 graders among 120 workers, `live(handler="grade")` gave 15 to 17 for 1.4 s after a node was killed. With 12 judges,
it gave 24 when workers of another pool left at the same time.

**Cause.** Censuses gave each pool only as a number. A filtered count subtracted every worker that was listed twice, whatever its pool, and it
set a total from one moment against listings from a later one. `capacity` scaled all pools by one share in the same way.

**Fix.** A census names the kind of each worker when it is first listed, and withdraws the name once the worker can no longer count. A replica
keeps those as further rolls, so every count, whole or filtered, is read from one grouping of the same ids.

**Tests.** The last test of `tests/liveness/test_count.py`, and the last of `tests/liveness/test_gateways.py`.

**Cost.** 8 bytes in a census for each join and each departure, and one more set entry for each worker on a catalog replica.
The link protocol gains a field.

## The whole count

**In a split,** the count had only the catalog's side, and did not say so. It is now unknown while nodes that are not heard may be serving another leader
(`hearsay.py`). The first form of that also said unknown while a thawed node's links came back one by one, so such word must now last 1.2 s. The cost: the
count is unknown while the nodes that are down are a majority of some shard. That first stopped the steward, which waits for a count, from
replacing dead nodes after a recovery. It now asks only for the workers in reach. Test: `tests/liveness/test_splits.py`.

**Behind relays after an outage,** the count read 0 for a second. A relay with no link dialled one node at a time, and spent 1.35 s on a frozen one. It now
dials a further node every 0.3 s. Test: `tests/relay/test_hedging.py`.
