# Bug 185: the costliest legal rounds seal late

**Found by** timing the aggregates, with `tools/time_aggregates.py`. It is partly fixed.

**How it shows.** On a busy host, 64 `Stats` over 65,000 seats took 3.8 s to combine, and a `TopK` of 64 tied dicts of 145,000 keys 2.7 s.
Such a round that closes at its deadline is late by that much.

**Cause.** A round's values were combined only once it has closed.

**What changed.** A job whose seals took longer than its period fell further behind with each round. It now skips starts while one closed round
waits behind another's seal (`arrears.py`, tested in `tests/seats/test_costly_jobs.py`).

**Fix.** Once a round has 1 MiB of results, its leader works on them in the time that seals leave (`rounds/leading/closing/head_starts.py`). Numbers are
cut out of their dicts and decoded, votes are counted, and a `TopK`'s tie breakers are worked out. By the same tool, each of those two rounds has under 0.1 s left, not 2.4 s.
That was not measured on a running cluster. Closing such a round early would break promise 4, and a limit on its cost would refuse legal jobs.

**Cost.** Until the seal, the leader holds 8 bytes or more for each number, and a second copy of each tied item.

**Still open.** A dict with a `Collect`, `TopK` or `VectorMean` is cut into columns again at the close. Values that come at the last moment,
and a new leader, have no head start. A result near 64 MiB takes over a second to read however soon it is sealed.

**Tests.** `tests/seats/test_head_starts.py`. `tests/known/test_timing.py` shows what is left.
