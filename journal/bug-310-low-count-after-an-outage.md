# Bug 310: just after an outage, the live count was a fraction of the fleet

**Found by** the `dealing` trial of `tests/promises`: 7 of 19,424 readings, through 100 freezes of a majority.

**How it showed.** Half a second after the majority returned, a node said 5, with 40 workers alive. The count then climbed to 40 over more than a second.

**Cause.** In an outage the node that still runs sends its workers away, and those of the frozen nodes leave. All of them then dial in turn, and some wait on a node
that is still frozen. In the four cases that were traced, the last came 1.4 to 2 s after the majority. A replica trusted its count after 0.5 s, which is only what gateways need.
No census was lost: the count was of the workers that had arrived.

**Fix.** A replica remembers how many workers it heard when all was last well. After 1.5 s without a majority, or frozen, it says unknown for up to 1.5 s, until it hears 99% of that number.

**Limits.** A replica that has restarted remembers no number, and gives the count of the workers that it hears. So does any after the 1.5 s. Each worker still enters the count within 2 s of its return.

**Tests.** The last two of `tests/liveness/test_count.py`.

**Cost.** After an outage the count is unknown for up to 1 s longer, and for all of that if workers died meanwhile.
