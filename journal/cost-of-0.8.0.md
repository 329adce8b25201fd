# What the fixes of 0.6.0 to 0.8.0 cost

`tallyhouse drill scenarios/storm.toml --tls --relay 400` ran on one 32-core virtual machine, on 0.5.0 and on a934e3f7 in turn.

| | p99 answer time, ms | p99.9 | The nodes' cores | Failover, ms | Promises broken | CPU-seconds that the host withheld |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 1,023; 947; 939 | 1,235; 1,194; 1,199 | 4.2, 3.8, 3.7 | 181, 264, 244 | 0, 8, 0 | 191, 69, 0 |
| a934e3f7 | 1,455; 1,152; 1,037 | 1,897; 1,436; 1,368 | 4.9, 4.5, 4.3 | 250, 364, 250 | 2, 0, 0 | 222, 144, 1 |

Every round of each run was complete. In the old build's eight violations, live workers' seats were left out of the base. In the new one's two, seats were `unknown` for longer than the patience.
The new build missed the bounds on p99 and p99.9 in every run, that on cores in two, and that on failover in one. The fixes were not timed apart.
[Bug 1123](bug-1123-dead-machines-awaited.md) has the runs of `storm-machines.toml`.
