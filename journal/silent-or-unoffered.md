# Silent, or never offered?

This design was replaced: see [seats-as-state.md](seats-as-state.md).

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
that hole. The chart now keeps a seat's last few gateways, and a gateway with two workers in a seat speaks for the living one.
My first version did that only in rounds that had been offered again at that gateway, and the next check moved a second worker there.

**What nobody can know:** whether a lost gateway offered a seat after its last report. Such a seat is offered again, and if no
worker is free, the seal says unoffered of a seat that a lost worker had for a moment.

## A worker between two connections

The [eighth check](independent-check.md) stopped a node with SIGTERM, and 10 of 30 rounds with `quorum=1` sealed `complete`
without a worker that was still at work. Plain rebalancing did it in 6 of 30. The live count had long kept a moved worker for
0.75 s, but its seats were silent from the close of one connection until it claimed them on the next, about 20 ms later. A
round that lacked only that seat had its quorum at once. Every checker excused workers that were moving, and at a quorum of
0.9 of 2,000 the effect is a few seats, so 20,000 seeds and every rolling restart had passed.

| Option | Why, or why not |
| --- | --- |
| Move only idle workers | In 25 jobs, a worker is never idle. |
| The worker connects again before it closes | It changes the protocol, and every worker written from it. |
| The leader times a "moving" claim | It needs a timer for each seat, which a failover would lose. |
| **The old gateway owes the seats for as long as it counts the worker** | Chosen. One rule serves the count and the seats, and a new leader is told like any other. A stopping gateway stays up to 0.75 s longer. |

Every move now puts two gateways in a seat, so a chart with room for two would often have displaced a living first worker, as the
same check had done once by hand. It has room for four: two workers, both moving. A fifth still displaces the oldest.

The simulator's `--moving` seeds give a moved worker no excuse. Before the change 41 of 1,000 failed, and after it none of 3,000.
Their first run failed 28 of 1,000. Those that I traced were the checker's error: it took a second seat in one round, which is
refused, for one that is owed. A direct test found a real gap: a new leader that arrived in the step of the close was told "silent", and never corrected.

**My fix broke promise 6.** The ninth check froze a worker 0.7 s before its node stopped, and it was counted for up to 2.2 s. Moved
workers lapsed from the head of a queue, whose order was not that of their last frames. That had been harmless while a stopping
gateway left at once. Each now lapses at its own time (`9270631`). No simulated node stops on SIGTERM, so no seed could have found it.

**Not mended:** a new gateway does not know of a seat that a worker has already answered. If the round has vacant seats, it may offer that
worker another, more than once. The result is refused, so it costs only the handler's time.

## The format

The offered bits changed format 1 of a shard's entries, and its stored sample, under the same number. Nothing had been released.
