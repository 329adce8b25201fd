# Large values at speed

## The problem

Rounds with 64 KiB or 1 MB inputs or values ran at 0.06 to 0.6 of Ray's rate. The aim was twice 5c343fb's, by each interface, and then past Ray. A round of three 1 MB vectors took about 190 ms of CPU.

## The roofline

Loopback takes 0.37 ms a MiB, a synced write 0.43, and SHA-256 about 0.6. These are for fan-out 3 and three replicas.

| Round | MB sent | MB written | Least CPU | A disk of 600 MB/s that all replicas share allows |
| --- | --- | --- | --- | --- |
| 1 MB input | 10 | 3 | 6 ms | 200 a second |
| 1 MB vectors, whose mean has 2 MB | 16, from 20 | 15, from 27 | 14 ms | 40, from 22 |
| 64 KiB values, collected | 1.2, from 1.6 | 1.2, from 2.4 | 1.1 ms | 500, from 250 |

Ray does 228, 372 and 1,422. **So on one disk, three synced copies cannot pass it.** Over HTTP or the command line a mean is 5 MB of JSON, whose parsing by the timing script holds it near 10 a second.

## The changes

These are single runs of `tools/time_panels.py` on four cores of a crowded machine, so CPU is a better guide than rates.

| Change | By itself |
| --- | --- |
| Records of 32 KiB or more go in plain files. SQLite wrote each twice, in 2 KiB pages. | History's thread fell from 31% to 14% of a leader's CPU, with 64 KiB values. |
| Replicas derive a large result from the logged values | The leader's CPU: 3.2 to 2.6 ms with 64 KiB values, and 39 to 26 ms with vectors |
| A bulk write leaves the page cache once synced. Zeroing fresh pages was 42% of a follower's time. | A follower's CPU: 1.7 to 1.1 ms, and 19 to 14 ms |
| A job's line gives an entry 3 MiB, not 1; frames are copied less; text is scanned eight bytes at a time; `submit` skims large lines; an HTTP batch waits for one commit, not two | Not timed apart |

A file of bodies holds only rows that will be deleted together, so it is simply removed. Punching holes in shared files would need a fallback for file systems that lack it.

Deriving a result gives up the rule that replicas do no arithmetic. It is kept to a `Collect` and a plain mean of up to four vectors, and the log has the result's checksum, so a replica that differs stops.
**Those two must now combine to the same bytes in every release,** or its logs will not replay. Readers of results that are stored apart already needed that of `Collect`.

### Tried and left out

| Idea | What it gave |
| --- | --- |
| No tick and a 2 ms pace after a bulky entry ("Do not pace entries that are bulky", undone by "Pace bulky entries again") | In two runs each, vectors went from 19 to 24 a second and inputs gained 8 to 45%. But 64 KiB values fell from 208 and 219 to 164 and 187, for a fifth more CPU. It may pay with spare cores. |
| Keeping 128 MiB of freed memory, not 32 | 2 to 3% of CPU, within the noise |

## Whole runs

5c343fb and this build, alternately, on the same four cores under a load of 40 to 90. Each figure is one run, in rounds a second.

| Load | Python, before | After | HTTP, before | After | Command line, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 64 KiB values | 103; 100 | 208; 219 | 157 | 272 | 153 | 276 |
| 1 MB vectors | 10.6; 11.3 | 19.1; 19.4 | 7.6 | 12.0 | 10.4 | 11.6 |
| 64 KiB inputs | 232; 244 | 460; 459 | 311 | 326 | 301 | 421 |
| 1 MB inputs | 33; 34 | 39; 60 | 23 | 26 | 25 | 33 |

**Only one of the twelve doubled.** Large values take about half the CPU that they did. Inputs gained little here: most of their rise came from [earlier work on `map`](map-by-facts.md).
The leader still sends each input to two followers and up to three gateways, and the HTTP driver sends one request at a time.

Four such clusters at once on a 32-core machine, with the bulky pace, gave by Python, HTTP and the command line: 287, 215 and 225; 27, 7.5 and 8.7; 697, 372 and 469; 58, 27 and 33. They shared one disk, and had no baseline beside them.

### With spare cores

The bulky pace is back, at 4 ms, for shards with under 10,000 results a second. Its own gain was not timed again. These are three alternating runs on 32 cores, in rounds a second.
The first pair had a starved host. Each run is short, from 40 to 1,500 rounds, so starting counts for much.

| Load | Python, 5c343fb | Now | HTTP, 5c343fb | Now | Command line, 5c343fb | Now |
| --- | --- | --- | --- | --- | --- | --- |
| 64 KiB inputs | 176; 313; 342 | 559; 816; 846 | 143; 245; 249 | 212; 324; 333 | 126; 212; 215 | 243; 390; 387 |
| 1 MB inputs | 30; 34; 35 | 39; 72; 73 | 17; 17; 17 | 18; 24; 25 | 14; 20; 20 | 25; 30; 28 |
| 64 KiB values | 119; 150; 144 | 223; 291; 274 | 68; 121; 117 | 170; 186; 185 | 78; 111; 117 | 198; 204; 194 |
| 1 MB vectors | 14; 16; 14 | 24; 26; 27 | 5.6; 5.8; 5.8 | 6.2; 6.4; 6.1 | 5.3; 5.4; 5.2 | 5.6; 6.1; 6.3 |

**Two of the twelve medians doubled.** With 1 MB inputs the interpreter takes 40% of all CPU, as an entry holds only one to three rounds. The kernel takes 33%, and copies in memory 10%.
Over HTTP and the command line, a vector's JSON takes 22 ms to write, and the timing script about 40 to read.

## Small rounds: why seals are not stored in blocks

History took a third of a leader's CPU at 6,000 small rounds a second, and 12% of its time with the interpreter. Alone, a round's three rows take 33 µs, of which its key's row takes 12 to 16.
Blocks of seals and details would leave that row, and so save under 20 µs on each replica, of about 530 for the whole round. Every reader of history, and backups, would have to know them. They were not built.

SQLite gives up the interpreter for each statement and each row that it returns, and a busy loop hands it back only after a millisecond. So a batch is now written in one statement, and its keys are sought in one that returns one row.
Small rows expire together too. That left the CPU at 33 µs. What it gains in waiting was not timed apart.

With bundles, one run on those four cores gave 6,079 small rounds a second by Python, 5,510 over HTTP and 4,946 from the command line, against aims of 10,000 and 7,000. The front took 10 to 27 µs a round and the driver 12 to 65,
so neither is the limit. The replicas took about 300.

Resuming 100,000 graded keys took 8.5 s and exporting them 9.9 s, in one run, from 53 s each.
