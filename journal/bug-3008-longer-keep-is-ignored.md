# Bug 3008: seals expired at the old age after `keep` was raised

**Found by** an independent model tester, from public reports of other systems.

**How it showed.** `keep` went from 15 s to a day while 20 seals were readable. All expired at 15 s, and their keys were paid for again.

**Cause.** Each record is stored with its expiry.

**Fix.** A job notes each raise of `keep` or `keep_contributors`, and `Retention` adds it to the records of earlier rounds that had yet to expire: seals, lists, keys, kept inputs, spend, stored objects and workers' names. See `rounds/replicated/keeping/raises.py`.
To store them all again would be millions of records in the log.

**The harder half.** A replica swept by the leader's clock, even while it lacked the log. One that was away during a raise would have deleted what the others kept, and said `Expired` once it led.
It now sweeps only up to the last time at which it was level with a leader. That is known to within 2 s, so a record with less left is not extended.

**Cost.** A field of a job, in shard format 10. Each extended record is rewritten once, when its first expiry comes, and its pack is taken apart. A replica without a leader frees nothing that expires.
Rounds from before a lowering get a later raise on top of their own longer time: see [3161](bug-3161-keep-lowered-and-put-back.md). Raises from before the upgrade are not known.

**Tests.** `tests/rounds/test_raised_keep.py`, and `tests/replica/test_absent_replicas.py` for the replica that was away. The tester's script held in its one run.
