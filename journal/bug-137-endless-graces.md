# Bug 137: graces started again without end, so seats stayed unknown and were never dealt

**Found by** an independent model tester of packet loss, and by the simulator (seeds 9921, and 302463 with outages).

**How it showed.** With one link down for 0.4 s in every 2.2 s, 7 of 281 rounds of 10 ms tasks waited out their 20 s beside idle workers.

**Cause.** Every end of a session renewed every running grace, even a mere change of route. A gateway that kept restarting did the same. And when a
frozen gateway's link timed out, the leader began a session with it through a follower, and took it for lagging all over again.

**Fix.** A change of route renews graces only if the gateway turns out to have restarted or stalled. A lost gateway
gets no session by a new route until it answers by that route. After two renewals of its grace a seat can be dealt again.

At first it then left the base too, so a worker that met a third lost gateway was left out of a `complete` round. Now a seat whose worker the cluster lost
stays in the base until a whole grace has passed with no further loss. So do the seats that such workers could take.

Seed 302463 was the checker's mistake. It wanted a seat called offered though its result was refused as its worker's second, which is a hand-back.

**Left as it is.** Each election gives a new grace, as promise 4 says, so seats that never reached a gateway wait while elections come under 3 s apart. A connection that has yet to send its hello holds graces for up to 1.8 s, since it may be a returning worker's.

**Tests.** `test_a_new_route_to_a_gateway_restarts_no_grace` and `test_a_gateway_that_keeps_restarting_does_not_keep_a_dead_workers_seat` in `tests/seats`, `test_few_witnesses.py` there, and both seeds.

**Cost.** While a gateway is lost every 3 s, a round that has lost a worker with its gateway, and has no spare one, is `partial` at its deadline.
