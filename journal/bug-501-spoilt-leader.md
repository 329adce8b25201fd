# Bug 501: followers took the state of a leader that differed from them

**Found by** the author of the [first fix](bug-501-replay-differs.md), and kept as an expected failure. No trigger on real processes is known.

**How it showed.** With two queued inputs swapped in the leader's memory, both followers raised the alarm, took its state, and the rounds had each other's keys.

**Cause.** An entry's digest was checked only once that entry had committed. By then the leader had answered from it, and no other state could apply it.

**Fix.** `consensus/witnesses.py`. After each entry the followers apply it at once and give their digests, and the leader composes the next only when a majority has its own.
If a majority has another, the leader goes astray, hands over and is mended. One against one waits for the third, and says so. A follower in the minority now finds out at the next beat, and not at the next entry.
A replica that an upgrade from 0.5.0 held back has no say, since the best state there can be a minority's.

**Weighed and dropped.**

| Way | Why not |
| --- | --- |
| Count the followers that are astray, and then overrule the leader | The entry that they cannot apply has committed, and its receipts are out. |
| Followers check an entry before they acknowledge it | It is in the leader's log all the same, and a later election can commit it. |
| Always wait for a majority's digest | A follower that replays its log would stop the shard, and promise 7 has it in the majority at once. |

**What is left.** The leader replies from an entry before its result is confirmed, so one entry's replies can be wrong. With followers over 0.1 s behind, or while it is starved or overloaded, it goes on unconfirmed, as before.
A digest cannot show a wrong entry that every replica applies alike, such as a seal combined from a spoilt value. Two followers that are spoilt alike are now the majority, so they can swap or lose confirmed inputs,
where a sound leader used to mend them. Digests cannot tell that from a spoilt leader, which is one fault and not two.

An independent model reviewer of the tests found that a replica which was overruled in an idle shard waited for a snapshot of an entry that never came. It now asks for one of the last.

**Tests.** `tests/replica/test_witnesses.py` and `test_mending.py`. `tests/known/test_501_leader_that_differs.py` shows the wrong reply, and the spoilt majority.

**Cost.** Four fields in link protocol 8, and a round trip and a follower's apply between two entries. In one pair of runs of `storm-small.toml`, side by side on a busy host, replicas took 0.64 cores against 0.56, and the p99 was 1,160 ms against 1,133.
A shard with one replica down and two that differ now stops.
