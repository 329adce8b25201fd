# The figures of 0.5.0, and small rounds beside 0.8.0

[Performance](../docs/performance.md) has the current figures.

## The storm on 0.5.0

`tallyhouse drill scenarios/storm.toml --tls --relay 400`, with three nodes and `init`'s defaults. [Drills](../docs/contributing/drills.md) defines each figure.
On one machine, the nodes, relays and workers share 32 cores and one disk, and the two versions ran alternately. Each ran its own drill, and this version's fleet takes less CPU.

| | One machine | 0.3.0 there | Three machines of 8 cores | The scenario's bound |
| --- | --- | --- | --- | --- |
| Promises broken | 0; 0; 0 | 2,120; 272; 0 | 0 | 0 |
| Answer time p50, ms | 865; 858; 860 | 1,097; 969; 932 | 876 | 880 |
| p99, ms | 996; 938; 991 | skipped; skipped; 2,203 | 1,071 | 1,000 |
| p99.9, ms | 1,326; 1,172; 1,211 | skipped | 1,193 | 1,250 |
| Failover, ms | 211; 132; 152 | 3,833; 3,144; 1,241 | 390 | 300 |
| Cores, all nodes | 4.6; 3.9; 4.3 | 8.4; 8.0; 7.9 | 3.8 | 4.5 |
| Cores, all relays | 2.6; 2.2; 2.4 | 4.8; 4.8; 4.6 | 2.2 | |
| CPU-seconds that the host withheld | 140; 8; 13 | 168; 119; 80 | | |

On a quiet host, 0.3.0's p99 is 1,215 to 2,049 ms on 7.6 cores. The nodes take 4.2 GB in all, and each one's history grows by 1.7 MB a second.

| One run each, on one machine | p99, ms | Cores | Promises broken |
| --- | --- | --- | --- |
| No relays or TLS, twice | 1,161; 1,250 | 5.8 | 0 |

## Small rounds, 0.8.0 against 0.9.0

`python tools/compare.py OLD NEW` times two commits in turn, and with `--storms` the storms too. These are three runs each, in turn, on eight cores. All but the first two rows shared their disk with up to three other clusters.

| | 0.8.0 | 0.9.0 | Ray, which stores nothing |
| --- | --- | --- | --- |
| One round, p50, ms | 15.4; 13.5; 16.3 | 17.2; 16.3; 15.5 | 3.1 |
| p99 | 21; 18; 21 | 24; 22; 22 | 5.4 |
| One round of fan-out 200, p50 | 33; 32; 34 | 29; 31; 29 | 48 |
| Rounds a second, inputs of 100 bytes | 7,586; 8,507; 7,713 | 9,175; 7,702; 8,752 | 1,350 |
| Over HTTP | 5,481; 5,791; 5,511 | 8,176; 7,616; 8,585 | |
| From the command line | 6,424; 6,960; 7,397 | 6,829; 6,961; 7,246 | |
| Inputs of 64 KiB | 80; 84; 84 | 1,196; 1,063; 1,064 | 1,043 |
| Inputs of 1 MB | 43; 52; 50 | 100; 90; 108 | 492 |
| Means of three 1 MB vectors | 30; 30; 32 | 33; 33; 35 | 287 |
| Resuming 100,000 keys, s | 11.4; 11.3; 10.9 | 5.5; 5.1; 5.0 | |
| Exporting them, s | 11.9; 10.7; 10.9 | 3.9; 4.5; 4.2 | |

Ray's figures are of an earlier day.

The scripts in `tools/storm` show where a drill's CPU and time go, and `phases.py` there does so [across machines](where-the-time-goes.md).
