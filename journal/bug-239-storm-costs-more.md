# Bug 239: the fixes since 0.2.0 cost enough CPU that the relayed storm breaks promise 3

**Reduced, and still open. Found by** timing `scenarios/storm.toml --tls --relay 400` against a7829e1, with the fleet on the same 32-core virtual machine.

**How it showed.** Each row is one run, in the order given. The hosts were shared.

| Machine | Commit | The nodes' cores | p99 | Violations | CPU that the host withheld |
| --- | --- | --- | --- | --- | --- |
| First | a7829e1 | 6.6 | 1,383 ms | 0 | |
| | 55d8215 | 8.6 | 2.6% skipped | 135 | |
| | a7829e1 | 6.3 | 1,320 ms | 10 | |
| Second | 55d8215 | 8.2 | 7.8% skipped | 1,474 | |
| | a7829e1 | 4.6 | 988 ms | 0 | |
| Third | a7829e1 | 6.7 | 1,636 ms | 0 | 23 s |
| | 7c6259f, with the first fix below | 8.4 | 1.3% skipped | 196 | 1 s |
| | a7829e1 | 5.6 | 1,020 ms | 19 | 1 s |
| | 7c6259f | 8.5 | 2.9% skipped | 89 | 13 s |
| | a7829e1 | 6.0 | 1,051 ms | 0 | 14 s |
| | 7c6259f | 8.6 | 1,552 ms | 0 | 23 s |
| Fourth | a7829e1 | 6.7 | 1,686 ms | 0 | 161 s |
| | 8bc1d6d, with both | 7.2 | 15% skipped | 3,435 | 540 s |
| | a7829e1 | 6.5 | 3,050 ms | 3 | 199 s |
| | 8bc1d6d | 7.9 | 3.1% skipped | 235 | 87 s |
| | a7829e1 | 6.1 | 1,980 ms | 13 | 117 s |
| | 8bc1d6d | 7.4 | 2,930 ms | 28 | 1 s |

The violations were late seals, skipped starts, and seats that stayed unknown. Those of a7829e1 were mostly live workers' seats left out of the base.
In nine more runs, on starved hosts or beside other tests, many starts were skipped, by a7829e1 too.
In the worst, 837,360 results still had no outcome at the end, as in bug 173, and one late result was counted past its window. That was not traced.

**Causes.**

1. When relays lagged, a gateway went through each of their workers' seats in Python for every report, and the leader through every set of doubts. So falling behind made more work. That was 28% of a lagging gateway's time.
2. The fix of [bug 138](bug-138-zones-left-out.md) dealt a round to every gateway if its home lacked a zone. With one zone to a machine most homes do, so gateways gave out and described about three times as many parts of rounds.

**Fix.** `_holds.sort_out` handles every open lease in C, and `Doubts` keeps its union. A home that lacks a zone gains the one to three gateways that mend it best, those of its own node first.
The median fell from 1.42 to 1.14 times the cores of a7829e1, on different machines. The one run of 8bc1d6d on an unstarved host took 7.4 cores, so a fifth more is the safer figure.

**Wrong guesses.** That gateways reported more often: counts of reports and of their causes were alike in a small fleet, which has no homes. Profiles on a busy host showed only the first cause.
The second showed once the whole drill ran on a clock that was slowed five times, by a preloaded library, so that nothing lagged.

**What is left.** Seals are late for 2 or 3 s after the leader is killed during the flood. A round still goes to about one gateway more than in 0.2.0, which is the price of its zones.

**Tests.** The last of `tests/relay/test_congestion.py`, and the last two of `tests/seats/test_zones.py`. What is left has none in CI, since it needs the whole machine. The drill shows it.
