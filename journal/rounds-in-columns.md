# Rounds in columns

## The problem

After [bundles](bundles.md), small rounds shared their deal and their reports, but each still had its own command, seal record and three rows of history.
No run of that build had had a machine to itself. These did, side by side on 8 cores each of a 32-core AMD EPYC virtual machine:

| Load | Result | Aim |
| --- | --- | --- |
| `time_panels.py`: Python, HTTP, command line | 4,863, 4,239 and 4,143 rounds a second | 10,000, 10,000 and 7,000 |
| `slow_judges.py --open 100000` | 3,817 a second, 60% of slots busy, three elections | 4,500, and none |
| The same, with inputs of 16 KiB | 1,556, 33%, two elections | The same |

## The roofline

A round of three seats needs four SHA-256 hashes and about 1 KB moved, which is 5 µs. The limit that binds is the leader's one interpreter: 100 µs a round at 10,000 a second.
Thread timers around each pass, on a busy host, gave 109 µs on its loop and 52 in its history thread. No pass had over 15.

Slow rounds have a second limit. With 125,000 open, a round's 15 or so objects have left the caches each time that it is touched: at each result, at its seal, and when it retires.
The same code in a pure leader took 44 µs a round with 250 open and 110 with 125,000.

Inputs of 16 KiB at 5,000 a second are 82 MB/s. Each replica writes them to its log and then to history, so three on one machine write 490 MB/s.
The development machine's disk took 234 MB/s of synced writes from `dd`.

## The options

| Option | Verdict |
| --- | --- |
| One table of columns for all open rounds, with no object for each | Not built. Every rule about second tries, waves, notes and cancels reads a round's object, and slow rounds leave their bundles one at a time. Making the objects with `map` costs under 1 µs. |
| History blocks keyed by ranges of rounds | Not built. Slow rounds settle out of order, so a block would wait in memory for its last round, and backups and recovery would have to know of it. |
| A sorted index of hashes, merged in levels | Not built. It would save the 15 µs that random keys cost in page writes, but off the interpreter, and it cannot list or drop keys by prefix. |
| **Keep the objects, and do each pass a column at a time.** | Built. |

## The decision

- A batch of new keys is one command. If any of them would not simply be queued, each is applied as the single submit that it stands for.
- Full rounds' values are gathered in one native pass. Their seals are written from a stencil and logged encoded, so no replica makes a record of each.
- A run of seals retires as one, and reaches history as three columns.
- History stores up to 32 like records as one **pack**. They keep their keys and numbers, so healing, backups and readers are unchanged, and replicas need not pack alike.
  A pack of large records goes to a plain file. That took shelved inputs out of SQLite, which wrote each twice.

`tests/seats/test_bulk.py` holds each bulk pass to what single rounds leave. `tests/storage/test_packs.py` requires the same answers with packs and without.

## What each change gained

`time_panels.py` on four cores of a busy host, one run each. Figures are µs of CPU a round. The workers' code did not change, so their column shows how the host drifted.

| Build | Leader's loop | Leader | Follower | Workers | Rounds a second, in the second half |
| --- | --- | --- | --- | --- | --- |
| Before | 109 | 159 | 91 | 131 | 4,696 |
| Packs, one command a batch, and openings and records by the column | 92 | 136 | 64 | 145 | 5,288 |
| Stencils, and encoded seals in the log | 83 | 120 | 46 | 133 | 4,722 |
| History takes records in as they come, so that a lookup need not | 93 | 128 | 48 | 138 | 6,452 |
| Bulk admission, the native gather, columns to the disk, and batches of 2,048 | 60 to 66 | 97 to 104 | 41 to 44 | 131 | 5,661 to 7,410 |
| An entry every 8 ms, not 24 | 58 to 66 | 100 to 105 | 40 to 43 | 133 | 7,894 and 8,151 |

Within the fifth row, the timers give admission 7 to 15 µs, the gather 5, and the columns 1. Larger batches alone gave 11%, 16% and 10% by the three interfaces, on 12 cores.

Two of the largest gains were not costs at all. A trace of each entry found them.

- **A job was its own rival.** A gateway claims slots for seats that wait there. Admission took that for another job's claim, and opened rounds one at a time, 200 an entry. That is the state of any full fleet.
- **The pace bounded the rate.** A slot is idle from its result to the next deal, two entries later. With 1,536 rounds' slots, the leader slept for half of its time.

| History alone, µs a round | Rows | Packs |
| --- | --- | --- |
| Writing, with keys in order; at random | 23; 36 | 14; 29 |
| Replaying a log | 93 | 12 |
| Expiring contributor lists | 13 | 3 to 4 |
| Deleting a job | 115 | 18 to 21 |
| Reading seals that settled far out of order | 9 | **15 to 29** |
| Bytes on disk | 1,033 | 714 |

## Steps that grew with the open rounds

In a pure leader with 125,000 open, in ms:

| Step | Before | Now | How |
| --- | --- | --- | --- |
| The entry that cancels them all | 175 to 215 | 21 | It goes through 4,096 an entry, and is answered at the end. |
| Starting a snapshot | 31 | 10 | The jobs say which rounds were open. Their tables of keys are still copied. |
| Growing the tables of rounds | 44 | 30 to 40 | Unchanged. |
| A whole search for garbage, at most hourly | | 72 to 79 | Unchanged. |

So some steps still grow, and a busy leader's add up to more than the 130 ms that followers wait. Replacing it cures nothing: its successor takes over 100,000 rounds on top of the same work.
Followers now wait up to 400 ms longer for a leader with over 20,000 open, and it does not take its own stalls for starvation. A killed leader's connections reset, so that failover is no slower.

`map(timeout=)` waited for its withdrawn inputs' turns, behind any backlog. They are now sealed where they stand, as a restore leaves settled rounds in a queue.

## Results

One run each, on 18 cores of the same kind of machine, while `many-slow-rounds.toml` ran on the other 14.

| Load | Before | Now | Aim |
| --- | --- | --- | --- |
| `time_panels.py --rounds 150000`: Python | 4,863 | 10,043 | 10,000 |
| HTTP | 4,239 | **7,540** | 10,000 |
| The command line | 4,143 | 7,959 | 7,000 |
| `slow_judges.py --open 100000` | 3,817, three elections | 5,002, every slot busy, no election, 1.4 GB a node | 4,500 |
| With inputs of 16 KiB, for 70 s | 1,556, two elections | **3,044**, 45% of slots busy, no election, 1.8 GB a node | 4,500 |
| With the leader killed at the peak | | 4,950. **Other jobs skipped 4 starts,** had 7 of 458 rounds not complete, and one of 3.13 s | 3 s |
| Accepting 25,000 rounds of 16 seats, on an earlier build | 5.3 s | 4.2 s | 5 s |

The columns differ in more than the build. The first had 8 cores, and two processes of judges, which could not have run more than about 13,000 tasks a second.
The tool now gives that fleet four.

After the kill, a new leader took 1,000 results an entry, beside 1,000 takeovers and 800 seals, and all jobs' results wait in one line. Those now yield to waiting results.
With 70,000 open on four cores, other jobs' slowest round then took 1.09 s, and none was skipped. That cause is inferred, and was not traced at full size.

**`many-slow-rounds.toml --tls` fails** in its first whole run at full size. It skipped 11.8% of starts, took 5.4 cores of 4 and 762 ms to fail over, and had 18 seats unknown past their patience.
A trace at 0.6 of its size showed skips while the leader used a tenth of a core. Looks were rationed to 4 ms an entry for the sake of readers, and a job whose look had waited 0.5 s was in arrears.
Slow rounds' seals no longer ration looks, and a look may wait a fifteenth of its deadline.

[Bug 160](bug-160-error-burst-stalls-leader.md)'s script passed on 12 cores, with a gap of 1.3 s. It failed three times on four, where its eight processes of workers starve the nodes.

With those two changes, a second run gave 9,601, 7,979 and 8,495 rounds a second by the three interfaces, and took the burst in 4.0 s. In two kills at the peak, other jobs lost nothing, and their slowest rounds took 0.70 and 0.84 s.
`many-slow-rounds.toml` **still fails**: 1.2% of starts skipped, 5.1 cores, 647 ms to fail over, and 20 seats unknown too long.

## What failed

- **Prefetching.** A native call touched each batch's rounds, sheets and inputs ahead of the passes. Two runs took 107 µs a round, against 92 without. Finding them in their tables is itself most of the misses.
- **Huge pages for Python's arenas** gave 11% with 125,000 open. They were not kept: nodes turn huge pages off, since a fault can take milliseconds. That may be why the earlier trial saw no gain.
- **Larger flights of large inputs,** 16 MiB from a driver and 8 MiB an entry, gave 2,707 rounds a second against 3,051, and an election. With 24 MiB, on a starved machine, they gave 596.
- **Passing packs' keys to SQLite as one blob** took work off the interpreter, but showed no gain in total CPU.
- **I expected columns alone to halve the leader's cost.** They gave 16%. A seal's 47 fields, admission and the pace were the rest.

## What is left

- Inputs are still written twice. Writing them once means keeping the log's segments for as long as their rounds are open, and sending those with a snapshot.
- A quiet round that closes at its quorum, with seats still running, is woken and sealed alone. So is a cancelled one, at 150 µs each.
