# Bug 503: saved states were lost, or a seat's next worker got an old one

**Found by** an independent model tester of workers and connectors, two of them on leads from a tester of the core.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A drain lost a save and a spend that followed 50 ms of clean-up. | Cancelled handlers got a fixed 20 ms. | A seat is handed back once its code has stopped and its save is confirmed, or as the grace ends. A later note is logged as lost. |
| A drain of 16 workers lost 400 of 512 last saves of 60 KB. | Saves got 0.4 s, and went 256 KiB to a commit. | A worker's window follows what the cluster confirms, a gateway's is 2 MiB, and saves count as bulk for the leader's pace. A draining worker with no task left sends all its saves at once. Its gateway names those seats in its reports, and the leader deals none until its save is logged. |
| After a kill, states were up to 6.6 s old. | The same windows. | The same. A save also leaves the window once a probe shows it at the gateway, and a stalled shard holds none back. A worker whose saves still fall behind says so. |
| A seat that moved after `Retry` got an older state. | RETRYING overtook the save. | It waits for that save's answer, and so does an error. |
| A worker that returned from a pause had its saves confirmed and dropped. | The higher attempt won for good. | The last save to reach a gateway wins, unless its worker had lost the seat to a later attempt. One that loses is refused. |
| A seat that waited for a slot kept step 5 of 57. | Its gateway's copy was made once. | The leader sends later saves there, and all of them to a new session. |
| Resent saves clogged a slow link. | A timer resent what was still on its way, and the window left out replaced saves. | A save is resent only after a probe behind it is answered. |

**Guessed wrongly.** At first a drain waited for every thread. A stuck one then left a busy host too little of the grace to exit in, so only one that polls `task.cancelled` is waited for.
The first fix also cancelled tasks that had states sooner, to leave time for sending them. An independent model tester of the drivers showed 128 tasks of 128 cut short that would have finished in the grace, so that was taken out.

**Not chosen.** To let the last arrival at the leader win would let a dead worker's save, held up in a lagging gateway, undo its successor's. So a note has its time at the gateway.
To have gateways report dropped saves would have changed the worker protocol. The probe is a note that every release already refuses at once.

**A kill still lost too much.** With 700 tasks that each saved 60 KB twice a second, 0.6.0 gave states over the tester's 1.6 s in 2 runs of 10. A stalled shard and a lack of CPU were the wrong guesses.
A gateway keeps each seat's latest save and outlives the worker, so only the way to it matters. Three things held that up, and each was mended in turn, on three crowded cores:

| Cause | Fix | The oldest state after it |
| --- | --- | --- |
| A full window waited for a commit, or 0.2 s for a probe. | A probe follows each full window. | 1.7 to 2.0 s |
| A burst waited for a heartbeat, and found the window shrunk. | It goes at once, and the window lasts through 2 s of quiet. | 1.6 s |
| The gateway read 256 KiB of a worker's bytes, and then rested until its next step. | After a full read it steps again at once, as it does for a relay. | 0.6 s, as with states of 10 bytes |

**What is left.** Code that is still cleaning up when the grace ends cannot be waited for. If the tasks' latest states together take over a second to cross the link, they are older than that.
No fix can cover that: `save` must not wait, and to make it wait would leave a state no younger. The worker logs both.

**Tests.** `tests/seats/test_saves_and_spend.py`, `tests/seats/test_stale_saves.py` and `tests/worker/test_last_notes.py`.

**Cost.** Shard format 7 and link protocol 7. Older entries apply by the old rule.
Code that is slow to clean up holds its seat meanwhile. An error or retry that follows a save waits for one commit. A gateway may hold 128 MiB of notes for a shard, where it held 32,
and a flood of saves now takes more of the shard's disk and CPU. A gateway takes more steps while a worker sends in bulk. The effect on other work is not measured.
