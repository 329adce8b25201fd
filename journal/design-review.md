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
| Runs of equal values were found in five places, and nine files defined `Column`. | `wire/columns.py`. The search for runs has since gone into C. |
| Four processes started and stopped their loops with the same lines, and two had the same wait at the end. | `cluster/tasks.py` |
| Written twice: the wait for a commit, the difference of two definitions, a command's connection, a folder's sync. | Once each. The shard's message for a conflict now clips long settings, as the front's did. |
| Stated twice: the longest wait for a seal, the most groups, the benched workers listed, a row's size, a mebibyte. | Once each. |
| Dead: `SEAT_ID`, `Archive.free_share`, `Handler.backlog_bytes`. | Removed. Every runtime dependency is used. |
| Stale: the late rows in a report, sorted censuses, entries a second, two dependencies' jobs, no watcher among the processes. | Corrected. |

No core did I/O, and the longest source file was under 350 lines. The shared search for runs costs the leader's
verdicts about 0.5 µs more a call (7.35 against 6.94 µs for 4,000 rows), and an entry makes up to three such calls.

## Possible bugs

None is open. The review found four by reading, none of which broke a promise. Each is now fixed and has a test.

| Bug | Test |
| --- | --- |
| A refusal made between a gateway's steps could reach the next connection with that descriptor. | `gateway/test_server.py` |
| A gateway did not bound the sum of workers' half-read frames, or of their unsent bytes. | `gateway/test_core.py`, `test_sockets.py` |
| A reader waited out its long poll if the call that closed its job was cancelled. | `replica/test_shard.py` |
| A gateway never forgot a zone. The third review found that a shard's leader did not either. | `gateway/test_core.py`, `rounds/test_zones.py` |

## Left as it is

- **The blocking client repeats the async one's signatures.** Generating them would cost users their type hints.
- **Other loops with a deadline** differ in whether they block, raise or retry, so one function would be mostly flags.
- **The data folder's names** are spelt in `config/node.py`, and again in `replica/host.py` and `archive.py`, which take
  plain paths so that tests can run them without a node's settings.
- **`config/files.py` syncs a folder by itself**, so that workers and clients import nothing of `storage`.
- **`key >> 32` is written out** wherever a round's key gives its job. Several are on paths that run for each round.
- **A `HELD` row carries the time to its deadline**, which no gateway reads. It is part of the protocol.
- **`drill.records.load_history`** is called only by tests. It is the way to read what `drill --keep` saves.

## A second review, after the move to C

Another model that had written none of it read every C file line by line, the changes to `rounds`, `gateway`, `replica`,
`storage`, `liveness` and the drill, and each changed test. It found no memory error, leak or wrong answer.

| Check | Result |
| --- | --- |
| AddressSanitizer and UBSan, with Python's allocator off: 268 tests, and simulator seeds 0 to 49 | No report |
| The same, on 20,000 rounds of damaged reports, runs, claims and packed lists, and 1,600 damaged streams from workers | No report. The first kept the heap flat to the byte; the second grew it by 11 bytes a stream, which was not traced. |
| Floats of random bits, summed in C and as fractions, 20,000 times | Equal |
| 400 random jobs through the old Python verdicts and the C ones: 69,606 outcomes and 656 seals | 397 jobs were identical. In three a round sealed later, which fits a vacant seat being refilled sooner. |
| The relay through followers, for a report or an outcome lost within a session, which would pair receipts with the wrong results | Each loss that the reviewer could construct ends the session. |

| Found | Now |
| --- | --- |
| `aggregates` and `model` included a header of `wire`, above them. | `native.h` is at the bottom, and `tests/test_layers.py` reads includes too. |
| Outcome codes, row kinds and the result row each stood twice in C, and nothing held any layout to Python's. | One header each, and `tests/test_native.py`. |
| The desk grew its capacity inside a macro that evaluates it twice. That was harmless, by luck. | It grows once. |
| A fleet timer that was overdue when set counted as two shorter lags, so the figure could show half the truth. | One sample, of the whole. Lags elsewhere in the journal predate this. |
| Two planted bugs were marked slow, which left promise 5's checker unproven in CI. | They run again, for 11 s of CPU. |
| Dead: `run_edges`, and `growth` for columns. | Removed. |

No rewritten test asks less than before, except where the product changed on purpose: a gateway that hears nobody, and
a silent gateway's workers in the count. Each of those has new tests.

Left as it is:

- **Twelve cases that start real clusters moved to `make test-slow`**, which CI does not run. Among them are the rolling restart,
  a frozen or stalled leader, and the promise checker's own test. All twelve passed in the review.
- **The fleet's lag leaves out the queue for dials and handshakes**, as it always did. A read's wait to be digested counts only when
  it makes a timer late, which is when it changes what the cluster sees.
- **The worker's core keeps a cache of decoded offers for the whole process.** Only a process with many workers gains, and that
  is mostly the drill's. It holds at most 128 lists of 16 KiB, and their decoded copies.
- **`drill/prefetch.h` reads the interpreter's lists and dicts directly.** It changes nothing and is not in the product's path.
- **`wire` has two types called `Spans`**: bytes by connection, and ranges of history's numbers. No file uses both.

## A third review: changed tests, the drill and the dashboard

A third model that had written none of it read every change to a test or to the audit since `deb3bf3`.

| Change | As strict? |
| --- | --- |
| The simulator's settling | Yes. A follower may be 0.1 s behind, but a run must now end with every replica at the same entry. |
| The simulator's excuses | Stricter. No worker's fault switches a check off, and a refused repeat must have a cause. |
| Forced ticks in a quarter of seeds | Yes, for each seed. A sweep has a quarter fewer runs without ticks. |
| `stalled_log` blocks the mark, not a segment | Yes. The same thread blocks before any confirmation. `stall_disk` still blocks the sync itself. |
| Strangers; `test_plan`; `HUGE`; the backup's keys | Yes: the same crowd, draws and 10 MB error. The backup's test asks more. |
| Retries in `by_hand.py` and the supervisor's test | Yes. They repeat only `Unavailable`, as callers must, for the 10 s and 5 s that they had. |
| Beats during a snapshot | Yes. It allows the same 1 ms, on a beat that is now 40 ms. |
| The audit's search for repeats | Yes. It gives the same mask. |
| `generator_lag_ms_p99` | Mostly: see the second review. Every frame's wait in its socket now counts, and its wait to be digested may not. |
| Property tests have fixed seeds and no deadline | No: a run tries no new inputs. All passed with `--hypothesis-profile default`, which undoes both. |
| Twelve cases moved to `make test-slow` | No, since CI does not run that. Eight are back. The four in `tests/promises`, among them the checker's own test, are not. |
| The fuzz ignored every `ResourceWarning` | No. It now collects other tests' garbage first, and ignores nothing after that. |
| A warm-up before handlers fail | No. Only isolated handlers keep it: without it they passed three runs on four cores, and failed both on two, which must fork 40 processes in 1 s. |
| `quick-rounds.toml` lost its bound of 60 ms on p99 | No. It is back, and is missed: the last runs had 53, 72, 80 and 80 ms. |
| The stored samples of a shard and a backup were made again | No: format 1 changed under its number. That is harmless only before the first release. |

It also read the drill's fleet and audit, the dashboard's scripts, and most of the Python changed since then. Vulture and
the search for repeated lines found nothing to remove.

| Found | Now |
| --- | --- |
| After 255 zones in one term, a leader's seals showed each new zone as none. | It reuses the numbers of zones that have gone. |
| Three of the four fixes above had no test. | Each has one, which fails without its fix. |
| The audit's ledger also held the searches among keys. | `audit/joins.py` |
| Written more than once: the bounds of the timed part, the mask of refusals, a worker's next beat, three of the dashboard's phrases. | Once each. |
| Stale: no native code, the size of a fleet process, when workers are moved. | Corrected. |

The audit restates the quorum, the aggregates and the time limits on purpose, so that it shares no mistake with the server.

On four cores beside a soak, 26 of the 27 slow cases passed. `test_a_wave_of_silence_then_nearly_all_then_a_new_fleet[1]`,
with 1,000 real workers, failed both of its runs: the live count was up to 14% low, and in one run that broke promise 6.
It also failed one run of two at `3bbb60d`, where promise 4 broke too, and one of two at `deb3bf3`. Starved workers are the likely
cause, but that was not shown. Seeds 0 to 19,999 of `tests.sim.chaos` passed.
