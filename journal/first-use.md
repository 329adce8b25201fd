# First use

## The problem

The libraries had been tested only by code written beside them, in the checkout. The question was whether the
README and the manual are enough, with the package installed elsewhere. A model played the new user, on a shared
32-core machine.

## The trial

The package went into two fresh environments, from a built wheel and from a `git+file` URL, in 14 and 15 s.
`tallyhouse demo` passed from both in 31 s. One earlier run, pinned to three cores that other work was using,
failed: its fleet lagged 1.2 s and one start was skipped. So the demo is not proof against a starved machine.

Then `tallyhouse up`, five worker processes that logged each handler call and outcome to their own files, and
1,000 items at a fan-out of 5. One item was blank, and every judge abstained on it. Each driver got SIGKILL
half-way and was run again unchanged.

| Driver | Killed after | Seals on the second run | Handler calls | Most for an item on a worker | Receipts |
| --- | --- | --- | --- | --- | --- |
| Python `map` | 508 | 1,000 | 5,000 | 1 | 4,995 |
| `submit`, CSV | 501 | 1,000 | 5,000 | 1 | 4,995 |
| `submit`, JSON Lines | 511 | 1,000 | 5,000 | 1 | 4,995 |
| HTTP, 16 threads | 503 | 1,000 | 5,000 | 1 | 4,995 |

`tallyhouse explain marks 701` said that all five seats of the blank item had abstained, with their reason.

## What got in the way

| Found | Done |
| --- | --- |
| `explain` needed a round's number, which the Python driver had not printed. | With none, it finds the latest short round. |
| Stopping workers and the cluster together gave a traceback: a drain wrote to a connection that had just closed. | It checks first. The race has no test of its own. |
| `make test` failed, as the formatter also reads samples in Markdown. | Markdown is left out. `tests/client/test_manual.py` runs the README's and the guides' samples instead. |
| Each second run took 24.5 s, of which 20 was the blank item's deadline: later seals wait behind a short round. | Documented. Closing once every seat has failed would remove the wait, but "at its quorum or its deadline" is a promise that the audits check. |
| `close="decided"` cancels no task when rounds have no key, since that work could still join a later round. | Documented, and the keyed case is tested. |
| While workers were being rebalanced, a round that needed every live worker (`floor=1`) ended short with one seat owed, in 3 rounds of 86. | Not mended in this trial. |

## Files as people save them

We read 186 machine-made variants of a CSV file, a JSON Lines file, a profile, a `node.toml` and a scenario:
other encodings, delimiters, titles, fences and stray characters. Those that gave another result had other
content, such as a totals row, and cells are passed on unchanged by design. Three kinds needed work.

- A bare title above a table was taken for the header of one column. With commas that gave a misleading error. With
  semicolons and no `--key`, nothing would have stopped each whole line becoming an input. Skipping the title
  would be a guess, so it is now an error.
- A no-break space in TOML gave only "Invalid value". The error now names the character. It does not quote the
  line, which may hold a token.
- `NaN` or a comment in JSON Lines gave only a byte offset. The error now quotes the text there.

## Timing

`tools/time_paths.py` times each path through Python, HTTP and the command line. Two gaps were the client's.

| Gap | Before | After | Change |
| --- | --- | --- | --- |
| Contributor lists of 1,000 rounds in Python, slower than the command line's 1.5 s | 3.5 s | 0.7 and 0.9 s | `job.contributors(rounds)` keeps 64 reads in flight |
| CPU to start a command | 1.8 to 2.1 s | 0.4 to 0.5 s | One BLAS thread: importing NumPy started one for each core |

The first guess for the lists was decompression. That is 0.12 ms of the 3.7 ms that one took; the rest is the
round trip. Of 21 ms for a round on an idle cluster, 8 went on committing the submit and 10 from the round's opening
to its seal, so little of it is the client's.
