# Bug 113: a replica that was behind served a deleted job

**Found by** two independent model testers, one of storage and one who checked a record of clients' calls.

**How it showed.** After `delete()` had returned, a follower or a cut-off leader still gave the job's seals, and gave its contributors for a new job of that name.

**Cause.** `Reads.job` asked for proof only when the job was absent.

**Fix.** Every read is confirmed (`replica/history/confirming.py`). A leader waits until a majority has answered a beat that was sent after the call came. A long poll is confirmed by the beats that
pass while it waits. A follower asks the leader whether the job exists, and answers only in the leader's epoch. It does so itself, and not through its front, so that no caller can leave that out.
Reads no longer write to the log, so they work on full disks.

**Test.** The replica that missed a deletion, in `tests/replica/test_simulated_shard.py`.

**Cost.** A round trip for a read that does not wait, and two from a follower. No seal can be read without a majority. The effect on speed was not measured.
