# A process's own stalls

## The problem

A peer's silence proves nothing while the listener was not running. Sixteen modules each timed that for themselves, with limits from 0.06 to 2 s.
A gateway did it in seven places, so one part could act on a silence that another had excused. A replica kept two copies of the same count.

## What was built

`stalls.py` has one record for each gateway, replica and front. The main loop looks at it, and any other part asks when the last **stall** (0.08 s) or **freeze** (0.5 s) ended.
The answer includes a gap that is still open, since after a thaw a timer may run before the main loop does.

The Raft member, the replica's server, the mesh, and the gateway's server, core and relay links now use it. Nine other modules still time their own:

| Module | Why |
| --- | --- |
| `liveness/detector.py`, `relay/core.py`, `relay/workers.py` | Their limits decide how soon a death is believed, and were tuned on the storm. At 0.08 s a relay would often doubt a closed socket. |
| `rounds/leading/presence/sessions.py`, `liveness/count.py` | They treat a time without a majority as a stall too. |
| `web/stalls.py` | It must know when everything that waited has been read. It shares the limit. |
| `worker/core.py`, `worker/hub.py`, `client/connection.py` | They run in users' programs, on threads that stall apart. |

No speed was gained or looked for. The simulator's 839 tests passed before and after.

## The constants on labels were not halved

The modules that decide a seat's label had 86 constants in 0.3.0 and 95 in 0.4.0. They have 106, with the polled bystanders and the logged waits.
That counts the leader's sessions and seat tables, the gateway's leases, assignments and news, the detector and `timers.py`.

One deletion looked safe, and is not. Workers are awaited by name, so gateways' counts of them by length of silence seem spare.
But a fleet that is too large to name needs those counts, or a job's whole queue would start after 4.5 s of a pause.
Giving unrelated constants of equal value one name would have lowered the count, and tied together what has to be tuned apart.
