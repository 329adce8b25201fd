"""Who holds a seat: dealing a round's seats to gateways, and labelling what became of each.

Gateways report facts, and only the leader labels seats. It stores no label. Each time that it needs them,
`Tending._look` calls `Offers.labels`, which passes `SeatTable.evidence` to `labels.label`. `RollCall.check`
then turns any seat that lacks a witness back to unknown.

No seat leaves the base merely because the leader finds no reason to keep it. That can cost time, or make a
round `partial`. It leaves only with a **witness**:

- A seat that a worker took: Its gateway has stopped hearing that worker, and every other gateway has reported
  since. The worker may have moved to one that lags.
- One that no worker holds: Every gateway has named the workers that could take it, in a **roll call**. The
  roll includes those that are still awaited. Each must have a receipt or a failure in the round, have given
  its seat up, or be named as the holder of one.
- One of a lost node's worker: That worker must have had to leave the node, which it need not in a split.

`tests/seats` joins the real leader, gateways and workers on a made-up clock, and prints a trace when a test
fails.
"""
