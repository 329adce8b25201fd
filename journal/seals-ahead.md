# Seals ahead of the state, and a follower that comes back

## The problem

Each millisecond from a round's quorum to its reader is [one of p99](answer-time.md#the-floor). About 10 of them went from proposing an entry to the reply's leaving.
Every call of three replicas was timed under `tools/storm/light.py --jobs 200`, on six cores of a host that was about half as quick as usual. Medians of two calm seconds, in ms from the proposal:

| A follower has it | It has synced it | It begins to apply | It has applied | The leader begins to | It has applied, and dealt new rounds | The reply leaves |
| --- | --- | --- | --- | --- | --- | --- |
| 0.7 | 2.9 | 4.4 | 5.9 | 7.5 | 9.9 | 11.2 |

**The roofline is the commit:** one sync and a round trip, or about 3.5 of those 11.2. The rest is [the comparison of states](bug-501-spoilt-leader.md), which can change no seal.
A seal is in the logged bytes. It was composed from the state before, which a majority had confirmed, and replicas only record it.

## Options

| Option | Gain | Verdict |
| --- | --- | --- |
| The leader replies before it deals new rounds | About 1 ms of the 11.2, by that trace | Not built. The chosen one includes it. |
| The leader applies while a follower does | About 2 | Not built. It would hold a state that nobody has confirmed, and every way out of the process would need a guard. |
| Followers apply before the commit | About 1.5 | No. An entry cannot be undone. |
| **A waiting reader is given the logged seal at the commit** | Up to 7 | **Chosen.** It needs no new message or format, and no new way to commit. |

A follower now acknowledges a large entry before it applies it, and the leader takes one step between the commit and its own applying. `replica/history/ahead.py` gives out the seals in that step.

**The danger is the reader's next call,** which would find its round missing. So every call that arrives waits until the entry is applied, in the order that it came. That includes a replica's status, whose counters would otherwise lag.
A follower gives only what it has applied, and a new leader applies all before it answers, so neither needed a change.

It is left out where it could say less than the usual reply, or gains little:

- Entries under 8 KiB, which are applied in about the time of the extra message. So lone small rounds take the path that they did.
- A job with several seals in the entry, with rounds that settled early, that has ended, or that follows another. A result that replicas derive.
- A leader that goes on unconfirmed.

**Checks.** `tests/replica/test_seals_ahead.py` holds the followers still, and asks again after a seal, or loses the leader. With every entry taken as large, 240 fresh seeds of the system simulator broke no promise.
They gave seals ahead 1,784 times and held 1,520 calls. 31 tests of faults on real processes passed that way too. But 12 seeds also passed with no call held, so only the direct test is known to guard that.

## What it gains by itself

On and off in alternate seconds of one run, with 250 jobs on six crowded cores. The follower acknowledged first in both.

| From the proposal to the reply's leaving, ms | Entries | Mean | p50 | p90 | p99 |
| --- | --- | --- | --- | --- | --- |
| Off | 798 | 12.7 | 11.6 | 20.1 | 30.6 |
| On | 916 | 9.5 | 8.0 | 16.7 | 36.7 |

p99 is of nine entries, and shows the host. In five quiet seconds of another run, with 200 jobs, replies left at 2.1 ms and the leader had applied at 3.8.
The gain is two applyings and the dealing, so it should be larger at the full load and in a new leader's long entries. **Neither was timed,** as the host could not carry that load.

It costs little, since most followers had already acknowledged before they heard of the leader's sync: 2.3 replies for each entry against 2.2, and 4.15 steps of the leader against 4.07.
A submit that is held can miss the next entry, where entries follow each other at once.

A reserve is also sent each entry last, after the leader's own write has begun. That write began 0.2 to 0.5 ms after the proposal, and about 1 before, in runs whose hosts differed.

## A follower that comes back

[One trace](one-shard-a-fault.md#what-stands-in-the-way) had entries of about 50 ms for 4 s as a node returned. Two causes were found and removed. **Neither is shown to be that trace's.**

| Cause | Evidence | Change |
| --- | --- | --- |
| A follower that syncs first, but is replaying its log, made the only one with a digest a reserve. That one was asked at its next beat. So was any reserve whose fellow stalled after its sync. | In the simulator, entries 20 ms apart then had gaps of 41 to 59 ms. On real processes a replaying follower was seldom first, and no run of such entries was seen. | It takes no other's place, and slow digests call up the reserves. Gaps are under 30 ms. |
| Reads of the log for it stood in line with the leader's writes | At the full load each leader made 13 or 14 reads in about 2 s. They took 4 to 12 ms at p50 and up to 49, on crowded cores. | Reads have their own thread. The gain was not timed. |

On one host the largest cost was plain: three replicas replay at once, for 2 to 3 s. With 100 jobs on six cores, the others' entries took 25 to 54 ms at p80 in those seconds, where 9 is usual.
With the returning node on two cores of its own, one entry in 13 s waited over 30 ms for its digest, against 30 or so.

## What was looked at, and left

| Matter | Measurement | Why it was left |
| --- | --- | --- |
| A lead that is handed back | Of 125 ms, 26 went until the heir's first entry had committed, 10 to building its leader, 47 until the last gateway's first long report, and the rest to making and applying one entry. | Consensus is a fifth of it. Leading before the first commit would save about 3 ms on a quiet host. The rest needs sessions that outlive a term, which is a new protocol. |
| Knowing of a kill at once | The first of a killed node's sockets closed 40 to 54 ms after the last commit, and the probe gave up at 50 to 57. | The kernel frees a process's memory before it closes its sockets. A tiny process with its own link would save up to 40 ms, but needs a new protocol, and does nothing for a freeze. |
| A tick's CPU | The interpreter has 61% of the samples, the kernel 16%, and TLS 3%. A leader takes nearly four times a follower's. | It is [as flat as it was](steady-replicas.md). What 0.9.0 added to a calm leader is mainly the look at served versions, which keeps to 1% of a core. |
| Garbage | A leader's search of young objects takes 1.6 to 4.5 ms, once a second. | It delays under 1% of rounds, by a few ms. |

## Wrong guesses

- That the 50 ms were the reserve's beat. It fits so well, and the simulator shows it, but a follower that replays takes 10 ms or more for each step, and so is seldom first.
- That a profile's hot lines were work. On crowded cores they were the calls for the thread's CPU time, at which the kernel takes the core away.
