# Bug 271: a fast periodic job with a long `late_window` kept 360,000 rounds in memory

**Found by** an independent model tester of guards, by reading.

**How it showed.** On a bench, 10,000 such rounds took 10 MB, and held the loop for 58 ms at each snapshot. `every=0.01` with `late_window=3600` keeps 36 times as many,
which would cost the shard's other jobs an election at each snapshot. The full hour was not run.

**Cause.** The limit of 50,000 sealed rounds, and the early retirement of rounds that can have no late work, left out periodic jobs.

**Fix.** Once a periodic job holds 4,000 sealed rounds, which the default window never gives, those that can have no late work retire early. At 50,000 it skips starts and says why.

That still stopped an ordinary job, whose rounds close at the quorum with the last seats answered a moment later. Such a job's rounds are now looked at again 30 s after
their seals, and retire if every seat has a receipt by then. An entry says whether it asks for that, so that earlier logs replay as they did.

**Still open.** A round with a seat that failed, was refused, had no worker or was never answered stays, since a worker may hold a ticket for it.

| Tried | Why not |
| --- | --- |
| No limit, as J6's hour at 10 ms would need | On a bench, 360,000 rounds held the loop for 0.8 s at each snapshot and 0.9 s at each full collection, and took 3 s to read back. An election takes 0.13 s. |
| Retire the oldest, and refuse their late work | No reason would be true, and the manual says that such work joins a round. Judged, not built. |
| Judge late work from history | A verdict would wait for a disk, and replicas could not record it without reading the same row. That is another design. Not built. |

**Test.** `tests/rounds/test_room.py`, and `tests/known/test_271_long_late_window.py` for the rest.

**Cost.** A job whose window is over 50,000 periods skips starts while it has that many such rounds. Entries and rounds of format 4 have one more field.
