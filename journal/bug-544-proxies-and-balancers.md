# Bug 544: workers behind a proxy or a balancer gave up, or never got back

**Found by** two independent model testers: of workers, and of public reports.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One stale backend of four ended a quarter of the new workers. | The profile's one entry counted as all nodes. Later a refusal was put down to the name that was meant. | Through one address, refusals are final once they outnumber other failures by 20. A new worker whose own cluster refuses its token still raises at once. |
| A proxy that took 0.7 s kept a worker out. One of 3 s kept drivers out too. | A tunnel had the time of a TCP connection to a near node. | A tunnel that is given up runs on, and later dials allow for its time. A driver doubles its limit. |
| A 1xx reply kept everyone out. | The first status line was judged. | Interim replies are passed over. |

**Not chosen.** To double a worker's limit at each failure would, after an outage, have it wait up to 30 s on a node that is still dead, and lose its seats.

**Tests.** `tests/worker/test_go_betweens.py`.

**Cost.** Behind a balancer, a worker whose token is revoked dials 20 times before it raises. A worker may keep one spare connection to its proxy for each node, for up to 30 s. Speed is not measured.
