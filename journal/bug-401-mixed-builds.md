# Two builds under one format number lost seals

**The problem.** Two builds both said format 4, and only one obeyed `Entry.reviews`. Beside a periodic job with 4,000 sealed rounds
they retired rounds at different times, and so gave the same records different numbers. Replicas copy gaps by number. After a rolling
upgrade and three ordinary faults, 35 to 88 grades that a driver had read were gone, and every node said `serving`.

Raising the number mends that pair. The kind is wider: nothing noticed a change under one number, in CI or in a cluster.

## In CI

`tests/upgrade/formats` holds, for each present number, a line for every field of every struct, the state machine's constants, and
hashes of what stored logs replay to. The shard's 22 logs come from the simulator, two for each workload.

| Choice | Why |
| --- | --- |
| Text with a fact to a line, merged as a union | A change shows in review, and two changes never conflict. One hash would do neither. |
| The logs stay when the record is renewed | Any change to the leader changes a fresh log, though the format is the same. |
| Constants are pinned too | The trigger needed 4,000 rounds, which no small log has. A new field or limit shows even where no log reaches it. |
| `released` is a line in the record | Before that, the command renews it freely. So two *unreleased* builds can still differ, which the checks below are for. |

## In a cluster

| Option | Verdict |
| --- | --- |
| A hash of each history's content | No. Rows expire at different moments on each replica, so sound histories differ. |
| A running hash of the keys, in the state and in each entry | Built. It shows a difference one entry later, while every disk is whole. It says nothing of files from before format 5. |
| Hashes of the 32 rows on each side of a gap, sent with the request to copy it | Built. A row may be gone, but no other can have its number, so it has no false alarm and works on old files. |
| Healing by dropping the odd history and copying a peer's | No. The odd one may hold the only copy of a seal, so that is left to an operator. |

**A second way to lose them.** I first guarded only the copy. But a file that is numbered ahead of its state machine, as after another
replica's snapshot, had its newest rows overwritten by `INSERT OR REPLACE`. Such a row now moves to a negative number, where reads
by key still find it. A backup reads by number and misses it, which `backup` reports as a missing seal. That is history format 3.

**On real disks.** The two old builds ran the rolling upgrade, and this one took over their disks and went through the same three faults.
In two runs from the same disks, none of 1,176 and 1,104 grades was lost on any node. The odd node raised its alarm within 5 s of the upgrade.
It was left to lead, and the node that took its snapshot raised one too. So the alarm does not say which side is right: the majority does.

## With it: kept values, views on trial, and the clock

**Kept values** expired after a day while their key stayed used. `keep_contributors` now defaults to `None`, which with `keep_values` means as long
as the seal. A stored job cannot say whether its 86,400 was chosen. Leaving it would go on losing values, and changing it only keeps them too long, so the first
entry of format 5 changes it. The cost is that a shard with such a job keeps workers' names for good. Values from before the upgrade keep their day.

**A view on trial** may be another cluster's, with the wrong revocations, so the node refuses every token but a node's until the catalog confirms it.
That would have locked `recover` out of a cluster that lost its catalog just then. Letting admins through reopens the hole, so `serve --trust-view` takes the word of whoever has the folder.

**The clock** lost 0.41 to 0.48 s over a few elections among starved nodes. The suggested fix was the highest clock among the voters. By the code, that is not enough:
a follower set its clock *back* after a second of steady readings, however late they all were, so every voter had the same loss.
A reading now only moves a clock forward. Going back takes a round trip, whose answer was read after the question left, and so is a true upper bound.
Voters' clocks count too, unless they have had no leader for 5 s and may have drifted. In four starved runs with 4 to 6 elections each, the schedule then moved by under 5 ms.
A fifth never began, as the live count stayed unknown on an overloaded host.

**`explain`** guessed from counts. It said "left, or were benched" when a panel lacked one tag, and advised more workers for a handler that hung. A seal that
lacked workers now records how many were benched and how many were full of overdue tasks. Where it records no cause, the text says so.
