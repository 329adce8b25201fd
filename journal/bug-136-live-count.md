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
