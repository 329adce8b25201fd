# A queue on disk

## The problem

A job could queue 30,000 inputs or 64 MiB, all in memory and in every snapshot. A driver with a million-line file had to stay for hours. A queued input is more than its bytes:
it has a round's number, its key must lead to it, a second submit may share it or bind its version, and a cancel may withdraw it by key, by run or with all the others.

## The options

| Option | Verdict |
| --- | --- |
| Raise the cap | About 600 bytes of objects for each small input, and a cancel or a snapshot goes through them all. Not built. |
| A backlog in front of the job, which the leader submits as a driver would | The cheapest to write. But an accepted input would have no round, its key would not be found, and a conflict would show with nobody to tell. Not built. |
| Blocks in history, with a record there for each key | Each key's record would be replaced at its seal, by history's slow path, and a cancel would have to put back the one before. Not built. |
| **Blocks that never change, and a row of 16 bytes in memory for each input** | Built. |

## The decision

Past what memory holds, inputs go to the job's **spool** (`rounds/replicated/spooling/`). A row has a 64-bit hash of the key, the input's size, its place in its block, and an index into a small table of
owners and versions. So a key is sought by one array pass, and then confirmed from its block. A cancel rewrites one column. A cancel by key trusts the hash, which for a thousand keys among a million errs once in 2 × 10¹⁰ calls.

Applying an entry may read no disk, so the leader reads the next inputs back and logs them again. Each spooled input is thus written three times. Replicas that read their own disks would save one, but one with a gap in its history could not go on.

- **A spent block is replaced by an empty record, not dropped.** A replica that is away for two minutes can miss a drop order, and would keep the inputs until the job is deleted.
- **A backup has no new part.** It reads history, then the inputs in memory, then the jobs. A block is emptied only once its inputs are in memory, so each input is met in one pass or the next.
- **Spools take at most half of the free disk, less 1 GiB.** A full disk stops rounds from opening, and a spool that had filled it could never drain.
- **If an operator gives up a block's history,** its rounds seal as cancelled, and their keys can be asked again.
- **`enqueue` refuses a running job that lacks its floor of workers.** Promise 3 would otherwise seal the whole file short.

## Figures

One run, with three nodes and the driver on four cores of a machine whose load was near 90. Inputs had 100 bytes and keys were in no order.

| Step | Took |
| --- | --- |
| Queueing a million | 50 s, with no election. The largest process had 169 MiB. Over HTTP, in another run, 54 s. |
| The refusal past 1,030,000 | In the batch that reached it |
| Submitting 50,000 of them again | 2 s |
| Cancelling 1,000 keys | 0.1 s |
| A backup of 208 MB; its restore | 6.8 s; 3.1 s, in 160 MiB |
| Draining it, after every node was killed and one lost its history, and with two more kills | 390 s. Every answer was right, and no process passed 500 MiB when looked at. |

The drain had 22 elections, of which the kills explain only some. Other tests shared its cores for part of it. The rest were not traced.

## What the tests found

`tests/replica/test_spools.py` plays the same random calls on a queue in memory, and on a spool under faults, and demands the same answers. At first 8 seeds of 100 differed. A cancelled round retires at once, and each retirement
sent every lookup in flight back. A lookup that reads a block always lost that race, so cancelling a million inputs would have shut out submits for minutes. A round with no key left no longer counts.

Four seeds of 400 then differed where a batch met a handover. Its repeat saw a later `replace` of the same batch, which ended a conflict. That holds without a spool too, so the test now lets the lead settle.

## What is left

- A withdrawn input still opens and seals a round, in its turn. Cancelling a million takes about as long as running them on instant workers, and a `map` with a timeout waits behind a backlog. Pausing and closing drops one at once.
- Only the leader's disk is asked for room.
