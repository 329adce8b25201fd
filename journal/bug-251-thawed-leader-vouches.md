# Bug 251: after a thaw, the live count was unknown for 3 s beside a node that stayed frozen

**Found by** the simulator: seeds 2000240 and 2001234.

**How it showed.** A majority froze, and only the leader's node returned. Two well nodes had no count for about 3 s.

**Cause.** The thawed leader's first update named the nodes that it had heard before it froze, under the present time. Gateways passed that on as news
of the frozen node, which is the sign of a split.

**Fix.** A leader names no node if it last judged its gateways over 0.35 s ago.

**Tests.** `test_a_leader_that_has_just_thawed_does_not_vouch_for_a_node_that_froze_with_it`, and both seeds.

**Cost.** None known.
