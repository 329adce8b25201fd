# What the fixes of 0.6.0 cost

`tallyhouse drill scenarios/storm.toml --tls --relay 400` ran on one 32-core virtual machine, on 0.5.0 and on 8327932b in turn. The host withheld 84 and 103 CPU-seconds in the first pair, and under 14 in the others.

| | p99 answer time, ms | The nodes' cores | Failover, ms | Promises broken |
| --- | --- | --- | --- | --- |
| 0.5.0 | 1,026; 952; 935 | 4.4, 4.1, 3.8 | 255, 213, 185 | None |
| 8327932b | 1,111; 999; 970 | 5.1, 4.2, 4.4 | 303, 375, 343 | None |

The new build missed the bounds on failover (300 ms) and p99.9 in every run. The old one missed p99.9 in two. Both missed p99 in the first pair, and the new one its cores.
Which fix slows the failover was not traced. One job's small rounds were not timed.
