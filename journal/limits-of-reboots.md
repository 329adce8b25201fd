# Two limits after reboots, and why no fix exists

Both were on the lists of known faults. In each, two different pasts leave the replicas with exactly the same evidence, and the promises ask for opposite things in them.
These are arguments, and no code was tried.

## After every machine of a shard reboots, an overdue round does not seal at once

A round has 60 s left when all the machines lose power.

| | They are off for | Their wall clocks then read | The promise |
| --- | --- | --- | --- |
| A | An hour | An hour later | 3: the round is overdue, and seals at once |
| B | 5 s | An hour later, wrongly, as when they share a bad time server | 7: a wrong wall clock makes nothing expire early |

Every monotonic clock has restarted, and the disks are the same. So whatever the replicas do in A, they do in B. A seal cannot be undone, and a wait costs only time, so the round gets the
rest of its deadline. Workers and clients that stayed up know the truth, but there may be none, and their word would let one faulty program end every deadline.
If any replica's machine stays up, its clock tells A from B, and the round does seal at once.

## After a power cut to a majority, a group waits for every replica

A group has 2f + 1 replicas, and promise 7 allows f bad disks. One replica does not return, and at least f of the others have rebooted, which cleared their marks.

| | The last confirmed entry was on | The disks of those f | Going on |
| --- | --- | --- | --- |
| A | Replicas that are present | Are current | Loses nothing |
| B | The absent one and those f, while the rest lagged | Are copies from just before that entry | Loses a confirmed result |

The present replicas have the same bytes in both, and B is within the promise. So they must wait for the absent one, or for an operator to accept B with `recover`, which then loses nothing in A.
Telling them apart takes a counter that outlives a reboot and that no disk image holds, such as a TPM's, written with each sync. Ordinary machines have none that is fast enough.
Confirming only on every replica would also do it, but then one dead node would stop the group, against promise 3.
