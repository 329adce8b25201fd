# Bug 3055: after heavy churn, a new job stalled its shard

**Found by** an independent model tester of the limits.

**How it showed.** After 650,000 workers had come and gone, creating a job with `keep_values` stalled the shard for about 3 s, with elections.

**Cause.** A job that needs workers' names for longer had every name in memory stored again, in one entry.

**Fix.** That entry only lists them. Each entry then stores 500, and the leader makes entries until none is left. No name leaves memory meanwhile, so readers miss none.

**Not chosen.** To extend them as [a raised `keep`](bug-3008-longer-keep-is-ignored.md) does would store nothing, but both kinds of backup would have to carry the extension.

**What is left.** Names still stay in memory while an earlier round is open, since its seal needs its contributors'. That is a day of churn at most.

**Cost.** A list in the snapshot, in shard format 10. A backup that is taken during those entries has the old expiry for the rest.

**Test.** `tests/rounds/test_names.py`.
