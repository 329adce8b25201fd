# Silent, or never offered?

A seat that nobody owes is outside the quorum's base either way, so the label looks cosmetic. It is not. An unoffered seat
goes to the next free worker, and a silent one only if the floor needs it. A wrong "silent" let a healthy fleet give a
`complete` round on 23 of 40 seats. A wrong "unoffered" tells the user to add workers when theirs are dying.

## Four guesses

Claims were soft state, so a new leader had to guess about each seat that no gateway claimed. Three
[independent checks](independent-check.md) each broke the guess of the day.

| Guess | What broke it |
| --- | --- |
| Seats that the opening planned are silent, unless nobody knows of the round | The leader was lost between two gateways' asks. |
| And unless a gateway says that it was never told of the round (`5380785`) | Seats were planned, and then found no free worker. |
| And unless a gateway remembers that it found no worker (`67be93e`) | Another gateway had filled the seat since, and its worker had died. |

Each patch added a memory to the gateways. None could be right, since the gateway that knows is often lost with the leader.

## Options

| Option | Why, or why not |
| --- | --- |
| Gateways alone remember every seat that had a worker | Exact when only a replica fails. A node's loss would offer a third of every open round again. |
| The same, and guess "silent" if any gateway was lost | Wrong for a fleet out of slots that loses a node. |
| Log the deal: which gateway was asked for which seats | Needs gateways' incarnations, and dealing before the commit. An ask is still not an offer. |
| **Log a bit for each seat, set when a gateway says that a worker has its task** | Chosen, in `0108bee`, together with the first option, which covers the time until the bit commits. |

The rule is then the same for a takeover, a new route, and a seat that finds no worker: silent if the bit is set. It also
mended a case with no failover, which nobody had reported: a lost worker's seat that was offered again for the floor, in vain, became unoffered.

The bits ride in entries that go anyway, 250 bytes for 2,000 seats. They get their own entry only after 40 ms without
one, or every quick round on an idle shard would wait for an extra sync.

A worker that left is claimed as `LEFT`, which only sets the bit. Claiming it as `SILENT` would have let a round seal
before the gateway that the worker had moved to was heard.

## A lost gateway, under a leader that lives

The leader goes on dealing to a frozen gateway until it gives it up, for 0.2 to 1 s. Those seats used to be silent,
though no worker ever had them. I expected that offering them again would cost the storm's p99 up to 70 ms, as about 1% of
its rounds would wait for a second wave. Both were built, and the storms alternated on 32 cores:

| A lost gateway's unclaimed seats | p99, ms | Results a second | Cores |
| --- | --- | --- | --- |
| Are silent (`e437b50`) | 926, 927, 927 | 494,200 | 4.1, 4.0, 4.0 |
| **Are unoffered, and go to others** (`def8305`) | 944, 932, 931 | 494,900 | 4.7, 4.2, 4.2 |

The host was busy in the second row's first run, which missed the bound on cores. The fleet's CPU differed by as much as the
cluster's, so I doubt that the cores differ. The price is 5 ms, for one rule with no exception.

I had thought that the worst of offering a seat twice was a handler that runs twice. A review found more. A frozen gateway
thaws with its old asks and offers them too, and the chart had room for one gateway a seat. When the later claimant let the
seat go, it was silent while the other's worker ran it: 1 of 2,230 crowded seeds with freezes. Offers for the floor had always had
that hole. The chart now keeps a seat's last two gateways, and a gateway with two workers in a seat speaks for the living one.
My first version did that only in rounds that had been offered again at that gateway, and the next check moved a second worker there.
A third gateway in one seat still displaces the first.

**What nobody can know:** whether a lost gateway offered a seat after its last report. Such a seat is offered again, and if no
worker is free, the seal says unoffered of a seat that a lost worker had for a moment.

The new field changed format 1 of a shard's entries, and its stored sample, under the same number. Nothing had been released.
