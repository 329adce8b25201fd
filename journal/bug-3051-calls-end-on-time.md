# Bugs 3051, 3122 and 3124: calls that did not end, or ended with the wrong error

**Found by** independent model testers of ordinary use and of the clients, and for the flood by a model reviewer of CI. The flood was also known as bug 2221.

## A map's timeout (3051 and 3122)

**How it showed.** After a driver was killed, `map(timeout=3)` was still waiting at 45 s. Over a following job it raised after 33 s, and hid finished answers.

**Cause.** A timeout stops only the rounds that no other call has asked for, and a dead driver still counts. The map then waited for the rest. A key that waited for its source was refused for now, for ever.

| Option | Verdict |
| --- | --- |
| Let a run's ownership lapse. | It helps with a dead driver alone, and needs a lease. |
| Give each such input a withdrawn round of its own. | A real seal, but a closed, full or following job cannot take one. |
| Raise, or leave them out. | The manual promises an answer for each input that was taken. |
| A short stand-in with round 0. | Chosen. The shard says which awaited rounds go on, so the map's own still give their real seals. |

## A flood (3051)

**How it showed.** 16,000 submits at once ended in `TimeoutError` on starved cores, where `Overloaded` is promised.

**Cause.** After one stall or election all were sent again, and a call that may have taken effect cannot be refused quickly. The client's own work on 16,000 calls in flight made such stalls.

**Fix.** A client has at most 1,024 of a job's submits in flight, and 4,096 in all. The others wait unsent, so they can always be refused, as they are after half their timeout.

Three waves of 16,000 submits, with the client and a cluster of three nodes on three cores, once each:

| | Seconds for each wave | Outcomes |
| --- | --- | --- |
| Before | 9.1, 14.6, 15.4 | 595 `Overloaded` |
| After | 6.4, 7.0, 7.5 | All taken |

**Cost.** A client with a round trip of 0.2 s makes at most about 5,000 single submits a second to one job. Many clients at once can still flood a node.

## Also

- **3124.** `map` spun in silence on an input that named another job's blob, since it took every `NotFound` for a lookup's. Only a lookup is now sent again.
- A `TimeoutError` named only its last cause, so a silence hid full disks. A cause that a node has stated now stays.

**Tests.** In `tests/client`: `test_timeouts.py`, `test_pacing.py`, `test_refused_batches.py` and the last of `test_connection.py`.
