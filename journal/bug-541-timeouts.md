# Bug 541: `map(timeout=)` did not hold

**Found by** independent model testers of the clients and of the core.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Most of a step's paid calls began after its time was up. | The inputs in hand were submitted as ordinary ones, onto the slots that the stop had freed. | They are withdrawn in the entry that queues them. |
| In a periodic job a timeout of 1 s took 25, and in a paused one for ever. | Withdrawn inputs at a queue's head were expected to have their turns at once. | With a period, or past the job's room for open rounds, they are sealed where they stand. |
| Leaving the loop early dropped the timeout. | Only the driver kept it. | A driver that leaves with unfinished inputs logs its timeout, and whichever replica leads then stops its rounds. |

A driver that is killed logs nothing, so its rounds run to their deadlines. Logging every timeout at the start would cost each timed step two more entries.
A job keeps 1,024 such timeouts. A withdrawn input still uses up a period.
Answering 4,000 inputs that were still in hand takes as long as before: steps with a timeout of 1.5 s took 2.5 to 4.4 s on a crowded host.

**Tests.** `tests/client/test_timeouts.py` and `tests/replica/test_timeouts.py`.

**Cost.** Shard format 7 and link protocol 7. Leaving a timed `map` early takes one more call, and a leader looks through its jobs four times a second. Not measured.
