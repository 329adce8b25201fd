# Bug 3053: readers of a large seal make other jobs late

**Open.** Found by an independent model tester of the limits: 1,500 readers of a 2 MB seal, every 10 s, made another job's seals 7 s late.

**Cause.** [Fronts now share their readers' calls](shared-readers.md), so no link to a replica is cut. But a front still writes 32 replies in each turn of its loop, whatever their size.

One run each, with the nodes and the readers on three full cores of a busy host:

| A front hands out | The other job's late seals | Its slowest | Seals read, of 6,000 | The slowest reader | Links cut |
| --- | --- | --- | --- | --- | --- |
| 32 replies a turn, as it does | 17 of 89 | 6.7 s | 6,000 | 8.9 s | 0 |
| 2 MiB a turn | 0 of 88 | 1.9 s | 5,005 | 38 s | 2 |
| That, and rests as long as each turn took | 0 of 88 | 1.7 s | 1,584 | 38 s | 0 |

**Neither was kept.** The readers fell behind, probably to different places, where each is a call of its own again. The host was also twice as busy in the last two runs, so they need repeating on enough cores.

**Test.** `tests/known/test_3053_large_seal_readers.py`.
