# A save or a spend is promised once it is confirmed

**Problem.** The manual promised a killed worker's successor "a state a second old", and a drained one's "the last state". Bugs 503, 813, 1261 and 504 each broke that:
a link too slow for the saves, a frozen node, a stall past the grace, an outage. In all four the bytes never left a worker that then died, so their three expected failures could never pass.
The fault was a promise with no receipt.

**Choice.** `save` and `spend` return a future, which the existing NOTED frame ends. Promise 1 covers only what was confirmed. Commands put `"confirm"` on a line and read one back.

| Question | Options | Chosen |
| --- | --- | --- |
| What kind of future | One of asyncio's would not serve threads, and logs an exception that nobody reads. | `concurrent.futures.Future` with `__await__`, which cannot be cancelled. |
| Who holds it | A trial patch queued every future, so a task that saved in a loop through an outage grew without bound. | Weak references. One with a callback holds itself. After 4,000 ignored calls with no answer, none is left. |
| When a save leaves | At once, every ignored save could cost a frame. With the next heartbeat, each wait takes up to 250 ms. | With the heartbeat, unless somebody waits. |
| Where callbacks run | The trial ran them on the thread that sends heartbeats. | On a thread that starts at the first one. `await` and `result()` need none. |
| A save that comes after its seat was dealt again | It was stored and answered as synced, though the successor had begun without it. | It is still stored, but its future fails. |

A worker that was only paused still holds its seat, so its saves are confirmed while its stand-in runs from an earlier state. Failing them would fail a sound task.

**Cost.** An ignored save took 7.8 µs, from 2.2, and a spend 11.2 µs, from 3.8, on a busy host. Neither sends more than it did.

## Stale states after a short stall

Bug 1261 left one run in ten untraced, in which all spend was counted and 12 of 16 successors got the earlier state. The guess was that the worker had dialled another node.

The story was run ten times on three nodes with TLS. Sixteen tasks each saved 60 KB as a drain cancelled them, and two or three gateways were frozen for 0.3 to 1 s.

| The stall ended | Runs | Last saves confirmed | Successors with the last state | Spend counted, and confirmed |
| --- | --- | --- | --- | --- |
| 1.6 s or less after SIGTERM | 8 | 16 | 16 | 16 and 16 |
| 1.8 s or more after it, when the worker had closed | 2 | none: all 16 futures failed | 3 | 16 and none |

So the same picture comes from a stall that outlasts the worker. Three states are about what a socket that nobody reads will take, and spend is written ahead of them. No second node is needed to explain it.
The earlier run's stall was nominally shorter, and that its crowded cores stretched it is an inference. No successor got a state older than a confirmed one.

**Tests.** `tests/worker/test_confirmations.py`, `tests/seats/test_confirmed_saves.py`, and the simulator's paid work.
