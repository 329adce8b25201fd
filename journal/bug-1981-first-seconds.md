# Bug 1981: a large fleet's first seconds of work skipped starts

**Found by** the storm [on many machines](where-the-time-goes.md). Three runs of five skipped starts 1.7 to 2 s after the jobs began.

**Trace.** In those runs every shard's commits were slower from 0.5 to 2 s, and on the slowest node they took 250 to 310 ms. That is lag enough to shed for.
A shard's first results bring it 15,000 workers' names. Each is a row of history, at 7 to 9 µs, and all nine replicas wrote theirs in one go at the same moment, on threads that share their interpreters with the loops.

| Build | The slowest commit of each shard from 0.25 to 2.25 s, ms |
| --- | --- |
| Before | 142, 121, 95 |
| Storing no names, as an experiment | 23, 50, 29 |
| By pieces | 48, 84, 69 |
| By pieces, again | 61, 130, 80 |

One run each, on three nodes of 8 cores whose speeds vary. The last two rows had another machine for one node. No run skipped a start then, the first included.
So **the skips were not reproduced, and the gain is likely but not shown.** The names still cost the same in all.

**Fix.** While over 1,024 names wait, history takes in 256 records every 40 ms before it writes. Other loads have no such crowd, and are written as before. A read still takes in all that waits.

**Weighed.** Packs would cost less than rows, but they are one job's, and replicas' traces would change. Excusing a load's first seconds from shedding would make a real overload's seals later.

## The balancer

In one run the slow node's two leaders made way for starvation, and within 9 s the balancer passed it three other shards. Only the replicas that had made way remembered it.
Each replica now reports that, and a node is no heir for the minute that any of its replicas does. Following badly does not count, since on a busy host all do.

**Tests.** One each in `tests/replica/test_archive.py` and `tests/catalog/test_balancer.py`.
