# Figures from before 0.4.0

[Performance](../docs/performance.md) has the release's own. These are of builds from before [the work on the tail](storm-tail.md) and [bundles](bundles.md).

## The storm

`storm.toml --tls --relay 400` on one 32-core machine, alternately with 0.3.0.

| | That build | 0.3.0 | The scenario's bound |
| --- | --- | --- | --- |
| Seconds that the machine waited for its host's CPUs | 336; 2; 1 | 1,335; 23; 0 | |
| Promises broken | 83; 0; 0 | 8,599; 294; 0 | 0 |
| Rounds complete | 98.8%; 100%; 100% | 35.5%; 94.4%; 100% | 99.9% |
| Answer time p50, ms | 921; 870; 872 | none; 912; 881 | 880 |
| Answer time p99, ms | none; 1,014; 1,026 | none; none; 1,050 | 1,000 |
| Answer time p99.9, ms | none; 1,302; 1,431 | none; none; 1,494 | 1,250 |
| Failover, ms | 1,830; 246; 285 | 2,257; 3,093; 368 | 300 |
| Cores, all nodes | 6.0; 4.5; 4.7 | 5.7; 7.8; 6.7 | 4.5 |
| Cores, all relays | 3.1; 2.7; 2.8 | 3.0; 4.3; 4.0 | |
| Memory, all nodes, GB | 4.8; 4.1; 4.1 | 4.5; 5.1; 4.7 | 5 |

"None" means that too many starts were skipped for the figure to exist. In the first run of each, the host was starved, and that build broke promise 3.
Otherwise it misses the bounds on p99 and p99.9, and once that on CPU. One node's history grows by 1.8 MB a second.

A second set of three alternating runs, on another such machine and with the features for long tasks built, was slower for both. That build broke no promise, with a p99 of
1,317, 1,142 and 1,191 ms on 6.2, 5.6 and 6.0 cores. 0.3.0 broke promise 3 in each (308, 69 and 24 times), on 8.5, 7.8 and 7.8 cores.

**Without relays or TLS,** two runs under the [meter](bounded-steps.md) had a p99 of 1,468 ms, and 2,336 ms on a starved host. They took 8.7 and 9.7 cores, and were not audited.

We first blamed the slower second set on the features for long tasks. Alternating the two builds showed no difference, so it was the host.

## Small and large rounds

One driver with default settings asks 18 workers, with fan-out 3 and instant handlers, as in `tools/time_panels.py`. Each figure is the median of three runs, with
everything on six cores of an AMD EPYC. Ray, which replicates and stores nothing, was run once on six cores of another machine.

| Rounds a second | Python | HTTP | Command line | Ray |
| --- | --- | --- | --- | --- |
| Inputs of 100 bytes | 3,057 | 3,331 | 3,066 | 1,355 |
| Inputs of 64 KiB | 666 | 340 | 434 | 863 |
| Inputs of 1 MB | 65 | 28 | 33 | 228 |
| Vectors of 1 MB | 19 | 7.4 | 7.3 | 372 |
