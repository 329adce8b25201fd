# A gateway's table, and what a step costs

## The problem

In `storm.toml --tls --relay 400`, the gateways took 1.7 of the nodes' 4.8 cores, and 5.2 without relays or TLS. The aim was 0.8 behind relays. **That aim was missed.**

## Method

- A **short storm** is `storm.toml` up to its 28th second, so with the wave, the partition and the kill, but not the freeze. It ran under `tools/storm/traced.py` on a virtual
  machine of 32 cores, once for each row, unaudited. The meter adds about a tenth. Its p99 allows only 70 slower rounds, so it is worse than a whole storm's.
- A **replay** plays the recorded calls into two gateways' cores, from `tools/storm/light.py --gateways 1 --wave --kill`. Both builds share one core, and every report, write and census is compared.
  It is **cold** if it sleeps 20 ms before each step, as a gateway does.

## The accounts

One gateway a node, calm, under the light fleet: 0.89 core for 140 steps a second. A step reads 30 links and 3,600 results, and judges 13,300 workers.

| Where `perf` found it | Share | Cores | Can it go? |
| --- | --- | --- | --- |
| The interpreter | 43% | 0.38 | Only with the rules that it runs |
| NumPy | 17% | 0.15 | Yes |
| Copying and allocating | 11% | 0.10 | In part |
| The kernel, for 4,100 relays' reports a second and the writes back | 10% | 0.09 | No |
| TLS and tickets | 8% | 0.07 | No |
| Our own C | 9% | 0.08 | No |

So the roofline for these messages is about **0.25 core**.

## What each change gained

| Change | Figure | Before | After |
| --- | --- | --- | --- |
| **One table** of all workers' columns. Judging, supply, the census, holds, dealing and the passes over results are native. Every output is the same. | Calm replay, ms | 1,318 | 604 |
| | The same, cold, with the next row | 1,571 | 1,178 |
| | NumPy's share of a gateway | 17% | 6% |
| Wide rounds are kept in order, brought seats are sorted natively, and welcomes come from a pattern | Replay of the kill, ms | 1,193 | 1,104 |
| **Only unanswered seats make news** | Descriptions a second in the short storm, with the next row | 5,238 | 1,952 |
| Single losses are told at most ten times a second | Descriptions in the replay of the wave | 7,570 | 5,156 |
| A crowd's hellos are copies of one, and leases close by the party | Replay of the kill, ms | 1,246 | 1,158 |
| A poll accepts 1,024 connections, not 256. It is now 768, to stay clear of the limit on strangers. | A direct worker's longest wait to be accepted at the kill, two gateways a node, ms | 692 | 250 |

Two later changes have tests, and no figure of their own. A relay dials its next standby 0.6 s after a link is lost, since those handshakes seemed to take a sixth of the longest steps.
And seats that are gathering hold graces back only to when their own workers came.

**Why there were so many descriptions.** The light fleet made 3 a round, and the real one 21, because real workers are sometimes suspected and then heard again.
A seat that is owed again must be reported at once. But that description told of the seats that were silent at that moment, whose returns called for the next.
With 2,000 seats the chain seldom ended. Now a round that cannot close yet goes on calling a silent worker's seat running, unless its losses are due anyway.
A gateway also notes which seats have receipts. By the time that a round may close, that is most of them, and their workers' fates no longer matter to it.

## Short storms

The new builds also have other changes to leaders, links and failover, so only the gateways' columns are mostly this work. Each set shared a machine.

| Set | Build | Workers | Gateways a node | Their cores | Calm; wave | Replicas' cores | p50; p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 59d82e2 | Relays, TLS | 2 | 1.90 | 1.77; 1.98 | 2.37 | 870; 1,076 |
| 1 | The table, on a host that starved it for 31 s | | 2 | 1.68 | 1.38; 1.71 | 2.33 | 873; 1,042 |
| 1 | The table | | 1 | 1.18 | 1.01; 1.31 | 2.00 | 874; 1,088 |
| 2 | 59d82e2 | | 2 | 1.77 | 1.58; 1.83 | 2.25 | 870; 1,079 |
| 2 | All but the last two changes | | **2** | **1.40** | 1.15; 1.33 | 1.96 | 864; **1,002** |
| 2 | | | 1 | 1.02 | 0.90; 1.02 | 1.75 | 866; 1,154 |
| 1 | The table | Direct, no TLS | 4 | 4.34 | 4.53; 4.58 | 2.63 | 873; 1,562 |
| 1 | | | 2 | 2.67 | 2.52; 2.77 | 1.91 | 861; 1,461 |
| 2 | All but the last two changes | | 4 | 4.03 | 4.67; 4.11 | 2.42 | 863; 1,376 |
| 2 | | | 2 | 2.84 | 2.81; 2.99 | 1.96 | 862; 1,401 |

**A node still starts two gateways.** One saves 0.6 core in all, but it takes twice as long over a lost node's workers, and p99 is the number.
The wave costs 16% more than calm, where the aim was 10%.

**The direct storm's p99 still misses 1,100 ms.** Up to half of a gateway's time there goes on system calls, since each worker must be written to about once a second, and read at each of its beats.
With two gateways a node they are the limit at the kill, in steps of 170 ms. With four, returners scatter each round over all eight, and leaders' entries take 80 to 120 ms.
Four cost more even when calm, probably because they start late and workers are still being moved to them.

So **direct workers without TLS no longer call for more gateways**, unless one is busy or has 15,000. With TLS, which was not measured, the limit is still 2,000.
These are whole storms, audited, unmetered and in the order run. The host was contended, and more so for the runs with four, so they do not show a better p99. The saving agrees with the quiet runs above.

| Gateways a node | Host's wait, s | Their cores | All nodes' cores | p99, ms | Complete | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 337 | 4.66 | 8.41 | 1,894 | 99.0% | 1,536, whose kinds I did not keep |
| 2 | 36 | 2.95 | 5.70 | 1,161 | All | 0 |
| 4 | 77 | 4.37 | 7.77 | 1,247 | All | 0 |
| 2 | 33 | 3.07 | 5.91 | 1,250 | All | 0 |

## What did not work, and wrong guesses

- **A warm replay promised twice the gain.** It said 54% of the core, a cold one 25%, and real gateways under the light fleet 4 to 12% of the process, or about 20% as a ratio to the fleet's CPU.
  After a sleep, the first line of each kind costs most. So removing nine NumPy calls in ten saves far less than nine tenths of their time.
- **Huge pages** for the heaps of all a node's processes, in case the cold cost was in page tables: 0.74 and 0.78 core against 0.75 and 0.79. Those figures may include making the pages, which stalled the nodes.
- **Prefetching** the columns before each pass over results or holds: 1% of a cold replay. Not kept.
- **Grouping results by index instead of by copying**: nothing, even in the flood.
- **Telling a closing round of every lost seat in the same step** (865aebec) raised the wave's descriptions from 4,376 to 7,570, hence the limit above.
- **1,000 frames to a dispatch**, not 3,000, for shorter steps: the direct p99 was 1,468 ms against 1,376. Not kept.
- **Cheaper greetings** again gave less than I hoped: about a fifth. What is left is about 12 µs a worker in some thirty places, of which its signature is the largest.

## What was not built

| Option | Why not |
| --- | --- |
| The whole step in C | An ordinary step runs about 2,900 lines in 800 calls, and no function has a tenth of them. Most are the rules of promises 4 and 8, which [stay in Python](rules-in-python.md). It is the only way left to the roofline. |
| Reports as columns for all rounds | A leader pays for each description's meaning, not for its form. Sending fewer saved more. |
| A second gateway that holds only standbys | Links would have to be steered before their handshakes, and moved back after each fault, and each move has every open round described again. By estimate, the storm would average four busy gateways, and so save half of what one a node does. |
