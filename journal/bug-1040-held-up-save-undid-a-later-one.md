# Bug 1040: a save that the network held up undid a later worker's

**Found by** reading, on a lead from an independent model tester. It was shown with the real worker, gateway and leader on a made-up clock.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A worker moved and drained, and its successor saved. After an election, a save from the first one's old connection became the seat's state. | Only the leader remembered the serials of a seat's earlier savers. | They are stored with the state. |
| A worker was cut off and died. When the cut healed, its last save replaced its stand-in's. | It looked like a worker that had only been paused, whose saves must stand. | A save that comes just after a silence undoes a later attempt's only once its worker has been heard for 0.4 s more. |

**Not chosen.** To drop such a save would lose it where no later worker has saved. To date it by the silence would refuse the first save of a worker that was only paused.

**Tests.** `tests/seats/test_stale_saves.py`.

**Cost.** Shard format 9: about 15 bytes for each earlier saver of a seat. A worker that wakes beside a stand-in has its first save confirmed up to 0.6 s later.
