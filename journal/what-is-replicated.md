# What is replicated

## The problem

Logging every contribution sends each value to every replica and disk, though only its round's result is kept.
For vectors that is nearly all of the log.

## Options

- **Every contribution** (as built). A receipt follows the commit of its batch.
- **Only seals** (commit `0b0f725`). The leader keeps counted contributions in memory, and forgets them when deposed.
  Followers learn them from the seal's contributor list. Gateways keep each result until its round seals, then give the
  receipt, and resend all that they keep to a new leader.

The variant runs the drill with its whole audit, and had no violation in twelve timed runs, each with a leader killed. It
stops short in four ways. Refusals, names and opens are still logged at once, and so is an empty entry for a batch.
`keep_values` does not work on followers. A refusal such as `seat_taken` can outlive the unlogged result that caused it.
It has not been through the simulator.

[holding-results.md](holding-results.md) has the method. Log bytes are the entries that leaders applied, over contributions
audited; a line added to both sides for these runs recorded them.

| | Every contribution | Only seals |
| --- | --- | --- |
| **Numbers**, half-size storm | | |
| Log bytes a contribution | 35 | 3.0 |
| Cluster cores | 4.10, 4.21, 4.16 | 4.43, 4.86, 4.58 |
| Memory, MB | 2,373, 2,375, 2,384 | 2,214, 2,216, 2,216 |
| Receipt p99, ms | 701, 696, 704 | 4,206, 4,282, 4,513 |
| Failover, ms | 62, 108, 91 | 67, 80, 103 |
| Answer p99, ms | 943, 940, 944 | 944, 954, 949 |
| **Numbers**, full-size storm (noisy) | | |
| Cluster cores | 8.5, 7.8, 7.0 | 8.0, 7.8, 6.6 |
| Answer p99, ms | 3,767, 1,081, 1,036 | 1,127, 1,265, 1,029 |
| Violations | 430, 0, 0 | 0, 0, 0 |
| **8 KiB vectors**, 10,000 a second | | |
| Log bytes a contribution | 8,288 | 39 |
| Cluster cores | 4.32, 3.51, 3.37 | 3.39, 2.66, 2.57 |
| Replica cores | 2.47, 1.91, 1.85 | 1.55, 1.23, 1.19 |
| Receipt p99, ms | 280, 285, 282 | 880, 917, 895 |
| Failover, ms | 62, 74, 62 | 85, 62, 63 |
| Answer p99, ms | 995, 985, 1,001 | 970, 978, 1,000 |
| Coverage p1 | 0.86, 0.85, 0.84 | 0.76, 0.72, 0.79 |
| **8 KiB vectors**, 2,500 a second | | |
| Cluster cores | 5.00, 4.18, 4.36 | 3.75, 3.91, 3.48 |
| Answer p99, ms | 982, 989, 980 | 983, 985, 1,012 |
| Coverage p1 | 0.83, 0.85, 0.60 | 0.86, 0.62, 0.61 |

The vector runs have 4,000 workers and 40 jobs of fan-out 500 (or a quarter of both), for 12 s, with the leader killed at 6 s.

## The choice

Every contribution. On numbers, which are the main load, seals alone save no CPU: gateways spend more on keeping results,
and replicas no less. Receipts wait for the seal, so a draining worker does too. The 4 s tail matches the storm's partition:
a worker cut off before the seal hears nothing until the heal.

**For vectors, seals alone win**: a two-hundredth of the log and a quarter less CPU, with answers no later. At 83 MB of log a
second that bought no time here, but the replicas shared one machine. Where the network or disk is the limit, this is the
option to add for each job. It is left out because it is a second path to exactly-once.

## Wrong guesses

- The replay at failover was meant to be the cost of seals alone. It shows in neither failover time nor answer p99. The
  failover figure times a call through the log, though, and not the end of the replay.
- A twelfth of the log did not make replicas cheaper on numbers.
- A quarter of the vector load took more CPU than all of it, on both sides. That was not investigated.
