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
| The kernel, for 4,100 reads and about 2,500 writes a second | 10% | 0.09 | No |
| TLS and tickets | 8% | 0.07 | No |
| Our own C | 9% | 0.08 | No |

So the roofline for these messages is about **0.25 core**. The bytes alone, about 55 MB a second, would need a tenth of that.

## What each change gained

| Change | Figure | Before | After |
| --- | --- | --- | --- |
| **One table** of all workers' columns. Judging, supply, the census, holds, dealing and the passes over results are native. Every output is the same. | Calm replay, ms | 1,318 | 604 |
| | The same, cold, with the next row | 1,571 | 1,178 |
| | NumPy's share of a gateway | 17% | 6% |
| Wide rounds are kept in order, brought seats are sorted natively, and welcomes come from a pattern | Replay of the kill, ms | 1,193 | 1,104 |
| **Only unanswered seats make news** | DESCRIPTIONS |
| Single losses are told at most ten times a second | Descriptions in the replay of the wave | 7,570 | 5,156 |
| A crowd's hellos are copies of one, and leases close by the party | Replay of the kill, ms | 1,246 | 1,158 |

**Why there were so many descriptions.** The light fleet made 3 a round, and the real one 21, because real workers are sometimes suspected and then heard again.
A seat that is owed again must be reported at once. But that description told of the seats that were silent at that moment, whose returns called for the next.
With 2,000 seats the chain seldom ended. Now a round that cannot close yet goes on calling a silent worker's seat running, unless its losses are due anyway.
A gateway also notes which seats have receipts. By the time that a round may close, that is most of them, and their workers' fates no longer matter to it.

STORMS

## What did not work, and wrong guesses

- **A warm replay promised twice the gain.** It said 54% of the core, a cold one 25%, and real gateways under the light fleet 4 to 12% of the process, or about 20% as a ratio to the fleet's CPU.
  After a sleep, the first line of each kind costs most. So removing nine NumPy calls in ten saves far less than nine tenths of their time.
- **Huge pages** for the heaps of all a node's processes, in case the cold cost was in page tables: 0.74 and 0.78 core against 0.75 and 0.79. Those figures may include making the pages, which stalled the nodes.
- **Prefetching** the columns before each pass over results or holds: 1% of a cold replay. Not kept.
- **Grouping results by index instead of by copying**: nothing, even in the flood.
- **Telling a closing round of every lost seat in the same step** ("Describe a wide round again only for its unanswered seats") raised the wave's descriptions from 4,376 to 7,570, hence the limit above.
- **Cheaper greetings** again gave less than I hoped: about a fifth. What is left is about 12 µs a worker in some thirty places, of which its signature is the largest.

## What was not built

| Option | Why not |
| --- | --- |
| The whole step in C | An ordinary step runs about 2,900 lines in 800 calls, and no function has a tenth of them. Most are the rules of promises 4 and 8, which [stay in Python](rules-in-python.md). It is the only way left to the roofline. |
| Reports as columns for all rounds | A leader pays for each description's meaning, not for its form. Sending fewer saved more. |
| A second gateway that holds only standbys | Links would have to be steered before their handshakes, and moved back after each fault, and each move has every open round described again. By estimate, the storm would average four busy gateways, and so save half of what one a node does. |
