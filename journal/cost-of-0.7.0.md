# What the fixes of 0.6.0 and 0.7.0 cost

`tallyhouse drill scenarios/storm.toml --tls --relay 400` ran on one 32-core virtual machine, on 0.5.0 and on 48d0b7c1 in turn.

| | p99 answer time, ms | p99.9 | The nodes' cores | Failover, ms | Promises broken | CPU-seconds that the host withheld |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 1,014; 960; 996 | 1,482; 1,275; 1,309 | 4.8, 4.1, 4.3 | 317, 142, 228 | 0, 2, 0 | 77, 9, 65 |
| 48d0b7c1 | 1,009; 1,181; 1,080 | 1,379; 1,398; 1,634 | 4.9, 5.0, 4.9 | 274, 447, 440 | None | 6, 136, 58 |

Every round of each run was complete. The old build's two violations were of promise 4. The new one missed the bounds on p99 (1,000), p99.9 (1,250) and cores (4.5) in every run, and that on failover (300) in two.
The fixes were not timed apart. When whole machines die behind relays, `storm-small.toml --relay 50` now completes 97.8% of its rounds, not all, and its p99 is 2,069 ms, not 1,174. That is one run each, on a busy host.

One job's small rounds cost nothing that shows. In turn on such a machine, `tools/time_panels.py --rounds 150000` gave 8,606, 9,953 and 9,879 a second on 0.5.0, and 9,548, 10,161 and 11,130 on 10f6c1e1.
