# Bug 521: a drain gave a false `complete`

**Found by** an independent model tester of seals.

**How it showed.** A roll-out on a large gateway made waiting seats `unoffered`. One worker's drain ended the patience for another that was paused.

**Cause.** The roll call took the count of owed seats from the count of names. A draining or benched worker owes a seat and is on no roll, so it cancelled one
that could take another. The roll was also the only guard against a new count of workers less an old count of seated ones. Separately, a new leader took a
gateway that had yet to link to it to have no workers.

**Fix.** Gateways name each seat's holder when the leader asks, and a held seat accounts only for a worker so named. For 3 s, a new leader that cannot account
for the last one's gateways expects workers while a running node has fewer linked than usual.

**Test.** `tests/seats/test_named_holders.py`, and the last of `test_deaf_gateway.py`. The simulator's seed for the unlinked gateway was not recorded, so only
that test shows it.

**Cost.** A round that lacks workers may cost one more message each way for each gateway, and 16 bytes a seat in its descriptions. Not measured. Link protocol
7. An unlinked gateway is still missed on a node that has two others linked.
