# Many slow rounds

This describes commit 88e5298f, which was [held back](held-back.md).

## The problem

`many-slow-rounds.toml --tls` has 1,100 periodic jobs, which start 1,000 small rounds a second. It skipped 1.2% of its starts, left about 20 seats `unknown` too long,
took 647 ms to fail over, and used 5.1 cores of 4. Each job opens one round at a time, so [bundles](bundles.md) and [columns](rounds-in-columns.md) do nothing for it.

The runs below had 16 cores of a busy 32-core virtual machine, whose speed drifts by about a tenth. Traced ones cost about 0.25 core more. Each is one run.

## A takeover that deposed its leader

A trace showed a hand-over in which three leaders followed one another, with no commit for 0.8 s. Each one's first entry took 65 to 108 ms, since it took over 1,000 rounds, a number chosen
for bundles. Six gateways then described 200 rounds each, and every description that was not plain built a seat table as it was read. Followers wait 130 ms.

A gap of over a second skips starts, and stops the clock of patience. That would explain both broken promises, but it is **inferred**: that run broke neither.

- A report that is not plain is now **put off** until its round's look, and looks are rationed. If a leader falls far behind with them, its briefing tells the next to await every worker.
- A description of small rounds costs more of a gateway's budget, and a new leader takes over few rounds until it has heard its gateways. Its first entry now takes 7 to 15 ms.
- For its first second, a leader of over 1,000 rounds asks its followers for up to 0.4 s more.

Two smaller causes of long waits turned up. A gateway's repeat of an old move started the patience again for a worker that had since hung up.
And the audit took a worker that died between two nodes for one that had hung up.

## The CPU

The profile is flat. A follower took about 160 µs to apply a round, and the same pass takes 30 to 56 in a tight loop. So the limit is cold memory at each wake, and not instructions.

| Change | Its part of the profile, in cores |
| --- | --- |
| Rounds stay quiet while a worker that was sent away moves, and seal at a quorum with no table | Hearing reports 0.19 to 0.13; proposing 0.54 to 0.45 |
| A draft is kept for each job and count of fresh seats | Quiet seals 0.15 to 0.11 |
| Gateways are weighed once an entry | 0.10 to 0.04 |
| A gateway indexes small rounds' leases in one column | 0.26 to 0.03 |
| **Long ticks** of 96 ms, between which gateways owe no report | All of it, 4.41 to 3.95, with other changes of the same day |

| Build | Cores | Failover, ms |
| --- | --- | --- |
| 0.5.0, traced and shortened | 4.69 | 391 |
| Quiet through moves and quorums, traced | 4.57 | 505 |
| The index and short takeover steps, traced and shortened | 4.41 | 201 |
| Long ticks, shortened: traced; untraced | 3.95; 3.67 | 284; 205 |
| The whole scenario, untraced. **Every bound and promise held.** | 3.62 | 231 |
| The same on a later build and a starved host. **It failed.** | 5.47 | 399 |

In that last run the host withheld 150 s of CPU, against 28, other tests ran beside it, and the drill's own fleet took 55% more CPU. It skipped 5,493 starts, none of them in the timed part,
and left 67 seats `unknown` too long. It was not traced. Rounds were already missing from the first ten seconds, before any tick could be long.

Long ticks cost a call up to 96 ms, and a task's start up to 144. So they need rounds of about 5 s or more, deadlines of twice that, and no submitted input lately.

In a leader alone with 18,000 open, a round of five seats that closes at its quorum took 197 µs, and takes 66. A cancelled one took 113, and takes 38. A full one took 53, and takes 47.
A small periodic round that takes no late work now retires after 3 s, and needs a ledger only if it refused a result. That was not timed alone.

## The whole search for garbage

65,536 seat tables were 1.1 million objects, and a search took 680 ms. They are now made of structs and tuples that the collector does not see, and it takes 64.

## What failed

- **"Search a gateway's small rounds for changed workers in one native pass"** took 0.23 core against Python's 0.26. The time was all in cache misses.
- **"Work out gateways' shares of zones once for all small rounds"** was a cache that every move of a worker emptied.
- **Putting reports off made the failover longer** by itself. A caller needs two or three turns of the loop, and each still took 100 ms.
- I expected quiet seals to save most of the leader's time. With one round for each job, they saved a tenth.

## What is left

A seat whose task was never acknowledged is `unknown` if its round seals during a takeover, however long ago its worker died. The contract allows that. The audit does only after a fault.
