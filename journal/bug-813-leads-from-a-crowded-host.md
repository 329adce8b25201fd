# Bug 813: stale states, early timeouts and a low count on a crowded host

**Found by** an independent model tester's record at e11015c5, and a run of `many-slow-rounds.toml`. The host had three or four times as many runnable processes as cores.

`tools/record` repeated the first three on one core. Stale states needed a patience of 3 s, and a fleet killed, paused or drained every few seconds: 17 of 2,806 resumed tasks then had one.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `handler_error` came 2.5 s into a timeout of 3 s. | The timeout ran while the task waited for the event loop, a thread or a slot. | It counts from when the code begins. A task that waits a whole timeout still fails, and its error says that it never began. |
| The same, after the handler had returned. | The timer overtook a result that a busy loop had yet to hand on. | It looks for that result. |
| Eight stale states followed one drain. | The node was cut off. It kept the saves, and the grace ended before it sent its workers away. | Once its tasks have stopped, a worker with unconfirmed notes that hears nothing for 0.25 s dials another node too. |
| Five followed a node's pause. | The thawed gateway gave out seats that it was dealt before the freeze, with their states of then. | Such seats wait 1 s for the leader's later states, unless their deadline is within 5 s. |
| The count was 12 of 24 after a full restart. | Workers had 1.5 s to dial, even while gateways were still starting. | None: see below. |

**What is left.**

- One task was dealt again 1.1 s after its first worker's node was cut off, and lacked a save of that very moment. The manual allows that, and the checker does not.
- Three began 1.0 to 1.1 s after a save by a worker that had just resumed, at the end of its patience. The checker takes a handler's start for the time of its deal, so they may have been dealt before that save. The record cannot tell.
- A worker that is killed before it has left a cut-off node has its last saves only there: `tests/known/test_813_saves_at_a_cut_off_node.py`.
- After the fixes, the same record had no untrue `handler_error`, and 7 stale states in 988. Each went to a stand-in, beside a first worker that finished, and its save was made during a cut.
- Two of the drill's seals left out live workers' seats, as its fleet was leaving at the end. That is not traced. One run at a tenth of the size, after [every silence](every-silence.md) got the patience, broke no promise in 6,000 rounds. That rule does not change the patience of such long rounds, so this shows little.

**Guessed wrongly.** At first a drain closed its old connection as it moved. A node that is only slow may not have read all of it by then, so it stays open.

**A fix of the count, tried and undone.** It stayed unknown for up to 7.5 s while a running node could not take workers promptly. Six starved restarts then had no low count.
But a node that loses packets looks the same, and the simulator found the count unknown for longer than promise 6 allows, even when only a restarted replica waited.
The workers that the count lacks have not been heard yet, so it keeps that promise as it is. The manual says so, and `tests/liveness/test_count.py` pins it.

**Tests.** `tests/worker/test_long_tasks.py`, `tests/worker/test_last_notes.py` and `tests/seats/test_stale_saves.py`.

**Cost.** A task that waits and then hangs can hold its seat for two timeouts. After a gateway's freeze of over 1.5 s, its waiting seats start up to 1 s later.
