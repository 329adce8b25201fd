# One round trip for each entry

**Problem.** Since 0.8.0 a leader answers from its state only once a majority has confirmed its digest. A follower could apply an entry only after the leader had said that it was committed,
so each entry took two round trips. At 80 ms between nodes that was 161 ms an entry, and a failover, which has several entries in a row, overran its second.

## Options

| Option | Round trips | Verdict |
| --- | --- | --- |
| Drop the comparison, or compare one entry late | 1 | No. The leader would answer, and compose an entry, from a state that nobody had confirmed. |
| Followers apply before the commit | 1 | No. An entry cannot be undone. |
| The leader names one follower whose sync would make a quorum | 1, for three replicas | A trial of 21 lines worked, but only while no change of seats was in flight, and not for a term's first entry. |
| Whoever has synced says so, and a follower counts the holders | 1 for three, 1.5 for five | **Chosen.** It is Raft's own rule, counted in another place. |
| Pipeline entries | | Not tried. Each entry is composed from the last one's state. |

Five replicas cannot do better while they compare: a follower must hear of a third holder, which takes two one-way trips, and its digest a third.
Followers tell each other only from 4 ms of round trip. Nearer than that, twelve more messages an entry would save under 2 ms, so five near replicas still take two trips.

A follower may now apply an entry before its leader knows that it has committed. The leader would then compare digests of different entries, and dispute a sound state.
So it takes a follower's applied index as proof of the commit, which is also sooner.

## The model

`learn` in `models/recovery.pml` commits an entry as soon as a quorum of its own membership has ever synced it in its term, however stale their word is, and lets a leader take any such commit for its own.
That allows more than the code does. All six searches stayed safe, with 1.1 to 1.5 times the states. Without the test of the term, or of the seat, the model loses an entry.

## What it gains by itself

The system simulator, 12 seeds a row, with the [measured timers](measured-timers.md) on both sides. Times are in ms, before and after.

| Replicas; round trip; sync | One entry | A seal past its deadline | The worst, after a leader loses power |
| --- | --- | --- | --- |
| 3; 1; 1 | 3, 2 | 16, 15 | 72, 69 |
| 3; 40; 1 | 81, 41 | 133, 80 | 516, 398 |
| 3; 80; 1 | 161, 81 | 278, 151 | 934, 742 |
| 3; 150; 1 | 301, 151 | 534, 493 | 1,677, 1,503 |
| 3; 1; 100 | 112, 114 | 164, 164 | 695, 711 |
| 5; 1; 1 | 3, 3 | 15, 15 | 104, 104 |
| 5; 80; 1 | 161, 121 | 280, 232 | 928, 778 |

On real processes 80 ms apart, ten freezes of the leader gave worst seals of 0.62 to 1.09 s past their deadlines before, and 0.62 to 0.79 s after.
