# A leader that is catching up

## The problem

Apart from the storm behind relays, most full-size scenarios skipped starts. Each was run once at 7fef2f91, with TLS, on a virtual machine of 32 cores.
A light probe noted each entry's commit time, the three kinds of lag, the looks and the CPU. Nearly every skip outside `starved.toml` came from one kind: the time that jobs waited for their turn at the leader.

`many-slow-rounds.toml` was traced at a third of its size, on one shard and six contended cores, where its leader has no time to spare. A counted bench gave the rest.

## Causes, and the rule for each

| What the trace showed | The rule now | Alone, before and after |
| --- | --- | --- |
| A new leader, or a lost gateway, makes every round due a look. That takes a second or more whether or not rounds start, yet it was shed for. | A wait counts from the last look that a fault called for. That excuses a quarter of the shortest deadline at most, and no overdue round. | A bench's takeover of over a second skipped starts, and skips none. |
| An entry looked for 25 ms, however few entries there were. At eight a second, sealing got a fifth of a core that was mostly idle. | An entry may look for as long as its leader was idle since the last, up to 50 ms. | 250 rounds a second with commits of 80 ms: 840 skips, and none. |
| Each of six gateways described 200 small rounds at once, and each description built a seat table. A first entry took 390 to 430 ms, and six terms passed in 2 s. | A gateway's budget is in what a description costs its reader. After a fault, thousands of open rounds make followers wait up to 0.4 s longer. | Together, at a third of the size: no such run of elections, and first entries of 190 to 290 ms. One run each. |
| Five seconds after a takeover, the leader made way for the stalls that it had caused, and the next did likewise. | A leader that has had 0.6 of a core is busy and not starved, and keeps the lead. | Not timed alone. That this caused the hand-overs is inferred from their times. |
| All periodic jobs that were due opened in one entry. | An entry opens 200, as for submitted inputs, and takes 512 changes of jobs. | See below. |
| Any worker's change made a gateway go through all of its small rounds. | They are filed by lease. | See below. |

The smaller reports have a price. In a bench with 5,000 open rounds, the greeted time trailed by up to 1.6 s after a lost node, where it had trailed by 0.6.

Thousands of lines of Python in the longest step, with the smaller load and with ten times as much:

| | Leader, before | After | Gateway, before | After |
| --- | --- | --- | --- | --- |
| 200 jobs start together | 259; 2,583 | 271; 273 | 59; 567 | 60; 62 |
| 1,000 small rounds, and machines fall silent | 59; 206 | 56; 69 | 17; 74 | 13; 16 |
| The same, and a node is lost | 84; 183 | 85; 118 | 6; 7 | 7; 8 |
| The same, and the leader is lost | 130; 299 | 130; 134 | 16; 71 | 8; **35** |

A gateway still runs three lines for each of its rounds when a session restarts. A round's width made no difference, from 375 seats to 3,375.

**The least looks in an entry.** With 5,000 small rounds, 16 looks take under 10 ms, so the time decides and not the count. After a lost node the backlog peaked at 2,270 rounds with 16, and 2,391 with 32. It was gone after 4 s with either.

## The whole scenarios

These ran later, on dad6a69f, with TLS and relays of 400 unless the row says otherwise. The first three alternated with batched Valkey, and the host withheld 318 CPU-seconds from the first, and 26 at most from any other.

| | Violations | p99, ms | Failover | Nodes' cores | Results for each CPU-second |
| --- | --- | --- | --- | --- | --- |
| `storm` | 0; 0; 0 | 1,617; 1,023; 997 | 578; 281; 251 | 6.0; 5.3; 5.0 | 82,214; 93,568; 98,411 |
| Valkey | | | | | 133,728; 199,594; 213,231 |
| `storm`, five replicas | 0; 0 | 1,165; 974 | 550; 248 | 8.4; 7.8 | 59,199; 63,111 |
| `storm-votes` | 0 | 1,307 | 402 | 5.7 | 87,374 |
| `uneven` | 0 | 2,035 | 317 | 6.3 | 40,415 |
| `starved`, with no TLS or relays | 34 | 2,633 | 1,309 | 3.8 | 53,846 |
| `storm`, no relays | 426 | None | 1,766 | 11.0 | 41,518 |

The earlier builds:

One run each. The columns are different hosts, and the second was slower. It also has another change, which seals wide rounds that have their quorums at once.
Its build excused a fault's waits without limit, and gave looks the whole time since the last entry, idle or not.

| Violations | 7fef2f91 | That build | Its fleet's lag, ms |
| --- | --- | --- | --- |
| `many-slow-rounds` | Not run. 0.8.0 had 1,147 and 1,631. | 0, with no skip, a failover of 541 ms and 6.1 cores | 7 |
| `uneven`, relays of 400 | Not run | 0, with a p99 of 2,040 ms and 6.7 cores | 18 |
| `uneven`, no relays | 1,238 | 1,038 | 111, against 94 |
| `storm-votes`, relays of 400 | 30 | 127, of which 52 were late seals. The host withheld 67 CPU-seconds. | 159, against 36 |
| `storm`, no relays | 136 | 740 | 299, against 203 |
| `starved` | 127 late seals | 138 late seals, and 15 stale live counts while one gateway starved | 18 |
| `storm`, two cores a node | 0, with a p99 of 1,371 ms | Not run | |
| `storm-machines`, two cores a node | 0, with a p99 of 2,040 ms | Not run | |

The rules as they stand were run on a third host. `many-slow-rounds` again had no violation and no skip, with a failover of 618 ms and 6.4 cores.
`storm-votes` had 4,143 violations without them and 2,854 with them, of which 1 and 11 were late seals. That host withheld 681 and 512 CPU-seconds, so **no gain is shown there.**

## What failed

- **Excusing a fault's waits without limit.** A saturated cluster loses gateways and leaders often, so it was nearly always after a fault. In `storm-votes` shedding began about 2 s too late, and seals were late. Hence the quarter.
- **More time for looks in a leader with no idle time.** Its commits grew from about 150 ms to 250, and it shed for those instead. Hence only idle time.
- I expected `arrears.py` to be the main cause in `many-slow-rounds`. In the traced runs it held back no start. The skips followed the run of elections.

## What stands in the way

- **A leader is one thread, and these loads fill it.** In `uneven` with no relays it makes 4 to 9 entries a second at about a whole core. A profile at 80 rounds a second is flat: looks 0.12 core, applying 0.11, results 0.08, descriptions 0.06, dealing 0.05, TLS 0.05 and logging seats 0.04.
  Those skips are true overload. More shards than nodes would spread it, and that was not tried.
- **The machine is full.** With no relays the fleet takes 14 to 18 cores and the nodes 10 to 11, and the fleet lags by 94 to 299 ms. Such runs need the fleet on other machines.
- **`starved.toml`'s late seals all started within 2 s of the moment when every node starved.** Each leader then holds about 50 rounds, at 18 ms of CPU each, with 0.15 core. That is 6 s of work with 3 s to do it in, and no rule of admission can take it back.
- **`many-slow-rounds` is over its 4 cores and 400 ms.** Each round builds a seat table to close at its quorum, and about 60% have one after the wave and the moves of workers. [A lost build](many-slow-rounds.md) kept those rounds quiet, and took 3.6 cores.
- On a saturated leader, a hand-over can delay a periodic job's submits by more than the 3 s for which the drill queues ahead. The audit counts those starts as skipped: 287 in one run at a third of the size.
