# Bug 138: behind relays, rounds left whole zones out

**Found by** an independent model tester of seats and statuses.

**How it showed.** With six zones, each behind its own relay, and two gateways on a node, 60 of 60 rounds lacked a zone.

**Cause.** Zones were spread only within a gateway. The leader keeps a round to few gateways, in three ways, and none looked at zones.

**Fix.** Gateways count their able workers by zone. The leader checks the deal that it has drawn, however it was narrowed. If some zone would expect
under three quarters of its share, the round is dealt over all gateways.

**Test.** `tests/seats/test_zones.py`.

**Cost.** A fleet whose zones lie unevenly over gateways has its rounds on more of them, which takes more CPU: see [bug 239](bug-239-storm-costs-more.md).
