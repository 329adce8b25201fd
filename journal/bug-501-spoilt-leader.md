# Bug 501: sound replicas took the state of spoilt ones

**Found by** the author of the [first fix](bug-501-replay-differs.md), and kept as an expected failure. No trigger on real processes is known.

**How it showed.** With two queued inputs swapped in the leader's memory, both followers took its state, and the rounds had each other's keys.
Release 0.7.0 let a majority overrule the leader. Two followers that were spoilt alike then outvoted a sound one, and lost or swapped confirmed inputs.
A spoilt leader still gave one entry's replies, and an overloaded one went on unconfirmed.

**Cause.** An entry's digest was checked only once the leader had answered from it. And neither rank nor a count says which of two states is right.

**Fix.** `consensus/witnesses.py` and `audit.py`.

- The followers apply each committed entry first, and give their digests. The leader applies it and compares in one step, so nothing leaves it in between. It waits however loaded it is.
- A follower holds a reader's reply until its state has been compared.
- With no quorum for its digest, the leader stops serving. Each replica replays its own snapshot and log, which have checksums. One that they contradict is mended from a peer, however many agree with it.
- If the disks differ too, a majority of them decides. With none, the shard stops, names the nodes that differ, and deletes nothing.

**Weighed and dropped.**

| Way | Why not |
| --- | --- |
| Followers check an entry before they acknowledge it | It is in the leader's log all the same, and a later election can commit it. |
| Replay also when a quorum has the leader's digest | The first bug 501 was a replay that went wrong. One restarted follower would then overturn two sound replicas. For that reason too, a replay that fails convicts nobody. |
| Never overrule a leader that its disk bears out | It was built. One odd disk then stopped its shard until an operator came, and [an upgrade](bug-1000-old-snapshots-stop-a-shard.md) gave such a disk. Promise 7 has a minority of bad disks cost only time. |
| Wait for a follower that replays its log | Promise 7 has it in the majority at once. |

**What is left.** A leader and a follower that are spoilt alike confirm each other, as do two followers once one is elected, or both have saved a snapshot. Only replaying every entry twice would show that.
The leader goes on unconfirmed while its quorum needs a replica that is replaying or astray. Peers and backups copy history without the wait, since they must work with no leader.
A digest cannot show what has had no effect on the state yet, nor a wrong entry that every replica applies alike, such as a seal combined from a spoilt value.

**Tests.** `tests/replica/test_witnesses.py` and `test_mending.py`, and `tests/faults/test_spoilt_memory.py` on real nodes. `tests/known/test_501_leader_that_differs.py` shows the spoilt quorum.

**Cost.** A field in link protocol 9. Each reply waits for a round trip and a follower's apply, which used to come after it, and a follower's waits for up to a beat. The round trip was [later won back](one-round-trip.md).
In two pairs of runs of `tools/time_panels.py` on four busy cores, that was within the noise: a lone round took 15 ms against 17, and 5,900 and 6,100 sealed a second against 4,300 and 6,100.
A dispute takes a replay, a second copy of the state in memory, and an election.
It may have made [bug 1124](bug-1124-large-entries-depose-a-leader.md) more likely.
