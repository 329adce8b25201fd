# Several seats for a worker

**Problem.** Best-of-16 on four workers with 128 free slots sealed `short`, since a worker took one seat a round. That rule was in the verdicts, the gateways' holds, the worker's table of tasks,
and every count from which a leader derives `waiting`, admits an input or holds a backlog.

## Options

| Option | Why not |
| --- | --- |
| A worker connects N times | It splits its slots, counts N times as live, and N belongs to the job. |
| Split the seats into N lanes, each a round of its own, as a panel's tags are | Exact for retries, but a look costs N rounds, a vacant seat cannot use a place in another lane, and an old worker competes for all lanes. |
| Count places, and let one failure use up all of a worker's | Simplest. But one abstention of a lone worker with few slots would leave the rest of its round unoffered. |
| **Count places, and bar each seat to the workers that have had it** | Chosen. |

A worker has N **places** in a round, or one if it is from before 0.9.0. The need has N, so gateways count such a job's supply apart and in places, and the leader's arithmetic stays as it was.
Relays already kept tasks by seat, so old ones carry any number.

Counts cannot say that the only spare places are those of a worker that failed this very seat, whose second result would get the first one's outcome. So a gateway also reports its **barred** seats.
The leader neither deals them there nor calls them `waiting`. The roll call works the same out from names, so a stale report can only keep a seat in the base.

## Spreading

Both the leader and the gateway first deal as they always did, one seat to each idle worker. Only what is left takes the new path, to the workers with the fewest. So the default never enters that path.

## Admission

A round waits for the slots that it could use at once: for each worker, the lesser of its places and its slots. I first meant to derive that from `Supply.room` at a depth of N. But that is interpolated between
powers of two, and gives 2.5 for an idle worker with 3 slots, which would never start a round. So the gateway counts it.

That alone used up a backlog where seats take turns. Each slot that came free looked like room, and started a whole round. With one slot and 8 seats, 2 of 12 inputs were complete at 1.5 times a lone round's time,
and 4 at four times. Now the line's blocked seats come first, and all 12 are, in 96.5 s for 96 s of work. Slots also look free between two waves, so such a job opens only as many rounds as have slots for a wave each.
The price is a part-filled last turn: 4 seats on 3 slots take 21 to 24 s for 12 inputs, where they took 17 to 18. Two jobs, or a panel whose tags share workers, can still overlap two rounds.

## Cost at the default

`tools/storm/counted.py --jobs 40 --profile -2 8` gives the same descriptions, looks, seals and answer times in every second, before and after. The leaders make 3,431,944 calls where they made 3,430,016,
and the gateways 2,025,032 for 2,024,606. A verdict has one more comparison for each origin in a batch. A need, a supply and a description are 1, 1 and 5 bytes longer, and a deal 3.
