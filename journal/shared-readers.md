# Readers share their front's call

**Problem.** Each reader was a long poll of its own at the leader, and a seal woke them all in the loop that sends beats. With 10,500 streams of one job, another job had 48 and 23 of 119 seals late, and the shard had 3 and 4 new terms (bug 1313).

| Option | Verdict |
| --- | --- |
| Serve readers from followers | It moves the load into processes whose timers matter as much. |
| A cache of each job's recent seals at the front | It must learn of deletions, expiry and recoveries, or ask the leader before each answer. It does nothing for readers in any order. |
| Share one call among readers who ask alike | Chosen. Readers at the head always ask alike, and every reply takes its readers to the head. |

What each part is for:

- **Two calls in flight for a question.** A reader whose wait ends may hear "none yet" only from the leader, and a long poll that is still out proves nothing. One short call serves all who arrived before it.
- **Calls start together past 64 readers,** every 20 ms. Otherwise each reader who has just missed a reply would make a call of its own.
- **Readers wake 32 at a time,** so another job's seal does not wait behind 4,000 writes.
- **Streams share the rendering,** and start from the job as last seen, which spares two commits each.

| 12,000 streams of a small seal every 2 s | New terms | The other job's late seals | Its worst, past the deadline | Its skipped starts |
| --- | --- | --- | --- | --- |
| 0.8.0 | 2 | 15 of 124 | 1.62 s | 3 |
| Shared | 0 | 0 of 120 | 0.10 s | 0 |

Each is one run of 24 s, with three nodes and the readers on three busy cores. The parts were not timed apart.

**What is left.** Readers far behind, each at another place, are each a read at the leader until they catch up. A waiting reader may get a seal whose reply was on its way as it arrived, just after its job was deleted.

**A read to the latest** (bug 1315) ended only at an empty page. It now asks first which seal is the latest, for one more commit.

**Tests.** `tests/front/test_readers.py` counts calls on a fake clock: 4,000 readers and one both make 6 for 6 seals. `tests/web/test_limits.py` counts calls and renderings for real streams.
