# Bug 3420: far workers' answers crept later

**Found by** a developer, in a trace of the calm load on a slow host. Workers held the quorum's results for 20 to 40 ms, where 2 is usual.

**Cause.** A [hold](holding-results.md) is taken from the job's last eight seals, less 30 ms for a result's way. A seal's time includes the whole way, to the worker and back.
Where that is longer, each hold delays its own round, and the next is longer still. It stops only where the held results leave with heartbeats, over 100 ms later.
The same had been [seen behind spaced links](where-the-time-goes.md), and was mended for that one cause.

| In a model of the storm's work: the mean ms by which a hold delays the quorum | No further way | 40 ms | 60 | 100 | 160 | Results that need a frame of their own, with no further way |
| --- | --- | --- | --- | --- | --- | --- |
| As it was | 0 | 80 | 100 | 111 | 114 | 4.5% |
| Every hold is 50 ms shorter | 0 | 0 | 0 | 92 | 112 | 6.5% |
| The seals' spread counts three times | 0 | 4 | 38 | 67 | 101 | 6.7% |
| **One round in eight has a hold 120 ms shorter** | 0 | 13 | 26 | 45 | 73 | 5.1% |
| The same, by 215 ms | 0 | 13 | 26 | 45 | 69 | 6.0% |
| By 160 ms, and the spread counts twice | 0 | 2 | 11 | 28 | 48 | 7.1% |
| The way is measured, and taken off | 0 | 0 | 0 | 0 | 0 | 4.5% |

**The choice.** Measuring would be best, but the way has four parts that different processes know: a direct worker's trip, a relay's, the gateway's to the leader, and their queues. One offer also serves near and far workers.
The control needs none of them, and no new message. Its seal is always among the eight, and the others' distance from it shortens their holds. So about half of the way is left, and it cannot grow.

**What it gained alone.** On the real cores and a fake clock, with 600 ms of work, rounds took these ms beyond the way itself:

| Way | 0 | 40 | 60 | 100 | 160 |
| --- | --- | --- | --- | --- | --- |
| Before | 610 | 626 | 749 | 747 | 685 |
| After | 610 | 617 | 627 | 631 | 632 |

It was not run on a real long network. It gains nothing in the storm on a quiet host, and the model has it cost 1.5% more frames from workers.

**A wrong guess.** I first meant to take the time between entries off the hold. But that wait is spread evenly from 0, so the soonest seal already leaves it out. Only a constant delay feeds back.

**Test.** `tests/seats/test_far_workers.py`.
