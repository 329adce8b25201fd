# A review of the whole design

The reviewer was a model that had not written the code. It looked for files with two jobs, imports that point up,
logic written twice, dead code, stale text, and I/O in a pure core. It read `rounds`, `gateway` and `replica` line
by line for bugs, and most of the other packages for design. The drill's fleet and audit, the dashboard's scripts
and the tests were covered only by tools: an import graph, a search for repeated lines, vulture, and a search for
names and fields that nothing reads. No wire or stored format changed.

## Found and changed

| Found | Now |
| --- | --- |
| `front` and `web` imported each other. | `node/front.py` assembles the process above both. |
| `wire`, `model` and `aggregates` made a cycle, through the encoding of values. | That is `tallyhouse.values`, below all three. |
| The table of layers had drifted, and lacked the single-file modules. | `tests/test_layers.py` reads the table and checks every import against it. It also keeps clocks, sockets and files out of the cores, and files to 500 lines. |
| `replica/shard.py` also kept the clock's file and hedged calls to peers. | Those are `anchor.py` and `peers.py`. |
| Runs of equal values were found in five places, and nine files defined `Column`. | `wire/columns.py` |
| Four processes started and stopped their loops with the same lines, and two had the same wait at the end. | `cluster/tasks.py` |
| Written twice: the wait for a commit, the difference of two definitions, a command's connection, a folder's sync. | Once each. The shard's message for a conflict now clips long settings, as the front's did. |
| Stated twice: the longest wait for a seal, the most groups, the benched workers listed, a row's size, a mebibyte. | Once each. |
| Dead: `SEAT_ID`, `Archive.free_share`, `Handler.backlog_bytes`. | Removed. Every runtime dependency is used. |
| Stale: the late rows in a report, sorted censuses, entries a second, two dependencies' jobs, no watcher among the processes. | Corrected. |

No core did I/O, and the longest source file was under 350 lines. The shared search for runs costs the leader's
verdicts about 0.5 µs more a call (7.35 against 6.94 µs for 4,000 rows), and an entry makes up to three such calls.

## Possible bugs

All four were found by reading, none was reproduced, and none was fixed in the review. None breaks a promise.

- A worker that is rejected between a gateway's steps, when its token is revoked, is dropped by descriptor after
  the next poll. If it has hung up and a new connection has that descriptor, the new one gets the refusal and redials.
- A gateway bounds each worker's half-read frame and unsent bytes, but not their sum over all workers.
- If the call that closes an idle job is cancelled after its commit and never repeated, a reader learns of the end
  only when its long poll runs out.
- A gateway never forgets a zone. After 200 names, workers of a new zone count as having none until it restarts.

## Left as it is

- **The blocking client repeats the async one's signatures.** Generating them would cost users their type hints.
- **Other loops with a deadline** differ in whether they block, raise or retry, so one function would be mostly flags.
- **The data folder's names** are spelt in `config/node.py`, and again in `replica/host.py` and `archive.py`, which take
  plain paths so that tests can run them without a node's settings.
- **`config/files.py` syncs a folder by itself**, so that workers and clients import nothing of `storage`.
- **`key >> 32` is written out** wherever a round's key gives its job. Several are on paths that run for each round.
- **A `HELD` row carries the time to its deadline**, which no gateway reads. It is part of the protocol.
- **`drill.records.load_history`** is called only by tests. It is the way to read what `drill --keep` saves.
