# Signals for sizing a fleet

## The problem

Nothing told an autoscaler what was needed. The live count says how many workers there are, and not whether they are busy. And `explain`
answered "has not sealed" for exactly the round that a user was waiting on.

## Where each figure comes from

| Figure | Options | Chosen |
| --- | --- | --- |
| Slots and free slots | The `Supply` that gateways send to shard leaders; or the census that they send to the catalog | The census. `Supply` exists only for needs that some job has, and it counts workers with a free slot, not slots. |
| Waiting seats | Keep a running total in the leader; or count when asked | Count when asked. It adds nothing to a round, and there is no second copy of the state to drift. |
| Time spent waiting | Stamp each queued input in the log; or remember arrivals on the leader | The leader, with one mark for each 0.1 s of arrivals. The format stays as it is. The price is that an election starts the time again. |

Only the chosen options were built. The cost, at 3,334 workers a gateway, which is the storm's 40,000 over 12:

| Step | CPU | How often |
| --- | --- | --- |
| Counting pools in a census, before | 26 µs | 5 times a second in each gateway |
| The same with slots and free slots | 103 µs | likewise, so 0.005 of a core more over all 12 |
| Adding up 12 censuses | 74 µs | for each status or `capacity` |

## Bounded labels

A label for each set of workers' tags would grow with the fleet, since tags often name a machine. So pools follow what jobs *need*: a
handler, alone and with each set of tags that a job asks for. The front tells the catalog which tags matter, and the catalog drops the rest
before it replies. At most 50 pools are listed.

## Wrong guesses

- **That waiting seats are all in the cluster.** With no workers, `map` submits nothing, so a fleet at zero would have stayed there. A driver
  that keeps asking a job that is under its floor now counts for one round. `map` also keeps most of a batch to itself, so `waiting` says that more workers
  would help and not how many. The example still goes from none to its limit in a few looks.
- **That any recent call shows a waiting driver.** The example then bounced between 1 and 3 workers for 5 s after its batch had finished. Only a call that
  itself finds too few workers counts.
- **That censuses can be added.** In the storm at a tenth of its size, the dashboard showed 5,381 relayed workers of 4,006 live. A frozen node's last census still
  counted, and its relays had already moved. Sums are now scaled by distinct workers over listed ones. That is exact when nobody has moved, and right on
  average otherwise. Leaving out old censuses would not do: relays move in less time than a census takes to grow old.
- **That an unknown live count says nothing about a node.** Readiness asked the live count whether a node's gateways were heard, and skipped the
  test when the count was unknown. With every gateway dead it is unknown, so every node was ready. The catalog's replicas now say whose gateways they hear.

## The last short round

A job's state has the number of its short rounds and not the latest one. Each replica now remembers that as seals pass, with the count at the time.
If the count differs, as after a restart, it searches history backward once.
