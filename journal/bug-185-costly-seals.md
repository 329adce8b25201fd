# Bug 185: the costliest legal rounds seal late

**Found by** timing the aggregates, with `tools/time_aggregates.py`. It is still open.

**How it shows.** On a busy host, 64 `Stats` over 65,000 seats took 3.8 s to combine, and a `TopK` of 64 tied dicts of 145,000 keys 2.7 s.
Such a round that closes at its deadline is late by that much.

**Cause.** A round's values are combined only once it has closed.

**What changed.** A job whose seals took longer than its period fell further behind with each round. It now skips starts while one closed round
waits behind another's seal (`arrears.py`, tested in `tests/seats/test_costly_jobs.py`). One round is as late as it was.

**What was weighed, and not built.**

- Closing such a round early breaks promise 4, and a limit on its cost refuses jobs that are legal.
- Combining while the round is open would do for `TopK`, as a running best `k`, and for numbers, whose results do not depend on order.
  `ballots.py` shows the way to keep such a count. A new leader would have to begin again, and a result near 64 MiB takes over a second to read
  however soon it is sealed.

**Test.** `tests/known/test_timing.py`, which is expected to fail.
