# The leader decides, with one entry in flight

## The problem

A seal must hold exactly what was admitted before it, and carry the computed result. The first design logged raw
batches, let every replica decide outcomes as it applied them, and pipelined entries. With batches in flight the
leader does not know what a round holds, so it cannot compute the result for the cut it is about to make.

## Options

These were compared on paper; only the last was built.

| Option | Cost |
| --- | --- |
| Apply speculatively on the leader | A deposed leader must undo it, or reload a snapshot, just when the cluster is short of a node. |
| Log a cut, then the result in a second entry | Two commits a seal, and a new leader must finish half-made seals. |
| Stop and wait, every replica decides | Deciding is done three times. Resends and waiting late work go through the log. |
| **Stop and wait, the leader decides** | A batch can wait one commit. |

A sync takes 0.33 ms here (30 KB appends, median of 1,000), and a busy leader wants to gather 24 ms of results
anyway, so the wait is hidden until a round trip passes about 24 ms. Beyond that, batches just grow.

## What followed from it

- The leader's decisions are a pure read of applied state. The log holds only new outcomes, and followers copy
  them to each round's sheet.
- The entry that completes a quorum carries the seal, since the leader already knows those rows' outcomes.
- Seals, opens, commands and results share entries. Separate entries would have been about 750 a second at full
  load instead of 125, each with its own sync on three nodes.

## A worker counts once, without a hash table

The seat table shows at once whether a seat is taken. Whether a *worker* already counts in the round needs a second
index; I sketched open addressing in NumPy at 8 more bytes a seat, for 16 million seats.

It is not needed. A worker can be offered two seats of a round only on two connections. Each first offer carries the
stamp of the gateway's last report, which the leader received before any offer for that round left it. A worker
that reconnected before that stamp cannot have been offered the round elsewhere; later ones are passed over. Any
second offer first logs the round as *mixed*, and only mixed rounds pay for an exact scan. No clocks are compared.

## Tickets instead of offer tables

A result may come through a gateway that never made the offer. Logging who got each seat would double the log.
A MAC in the task costs two AES calls for a whole batch, and no state.
