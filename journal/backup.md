# Backup and restore, and what stays level

## The problem

A day of history at full load is about 170 GB, so a backup runs for a long time while jobs come and go. It must not
delay a round. A restored cluster reuses the round numbers that came after the backup, and those must not pass for the
old rounds, yet old seals must still verify.

## Options

Only the chosen side of each was built, so there are no figures for the others.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What is copied? | Records, by the call that replicas heal with | Files: SQLite holds its file exclusively, and they are tied to one cluster's id. |
| What is the cut? | Each job at its last seal | One snapshot a shard: it is large, pins the backup to one replica, and holds open rounds whose workers cannot join the new cluster. |
| Which cluster sealed a round? | A field of the seal, 17 bytes | A list of former ids by job and round: every reader and export would need it too. |
| How does a group start? | From a snapshot whose seats are vacant | Importing through the log: slow, and the cluster would be visible half restored. |

Jobs share nothing, so they need no common instant. History is copied first, then the jobs, then the history added
since. The restore drops records past each job's last seal. The leader gives only one barrier, which followers must
have reached.

## Traps

- A worker's name is stored again from time to time, and the new record replaces the old. A copy that stopped at the
  jobs' own sequence number could pass the old one's place after it had gone. So each pass runs to the replica's head.
- A key is promised its round's number when it is submitted. Open rounds go back to the head of the queue, even those of
  a standing input, or later keys would shift.
- A job deleted and made again during a backup appears twice. The higher id wins.
- A half-written node folder still has its founding files, and would start an empty cluster. Folders are written aside.

## Measured

On a shared 32-core machine whose load average was 45 to 66, so answer times are noisy. One run of each, at a fifth of the
customer's load: 8,000 workers and 100,000 results a second.

| Run | Answer p50 | p99 | Worst | Short or overdue | Cores |
| --- | --- | --- | --- | --- | --- |
| `calm.toml` | 892 ms | 1,194 ms | 1,446 ms | 0 | 3.1 |
| The same, with 17 backups back to back | 901 ms | 1,129 ms | 1,312 ms | 0 | 3.2 |
| `rolling-restart.toml` | 875 ms | 989 ms | 1,075 ms | 0 | 3.5 |

Both calm runs missed their bounds on answer time and on the fleet's own lag. The last backup held 3,479 rounds in
17.8 MB, took 2.8 s, and was restored to three folders in 1.9 s. `tests/operations/backup_under_load.py` now does
this in one command, and holds each restored node to the seals that the drill's readers got. At 0.3 of the load, 1,610
rounds in 7.9 MB took 2.8 s to back up and 2.7 s to restore and start; all seals and lists matched.

In the rolling restart each node exited 3.1 to 3.2 s after SIGTERM and was ready 1.0 to 1.4 s later. The longest
failover was 94 ms.

## Slow growth

`make decay` passed 1,000,016 workers and 10,001 jobs through in 24 minutes on 4 cores, and cut off 30 stuck readers.
These are the peaks of the last two quarters. Memory and descriptors are for two nodes, and disk for one.

| | Third quarter | Fourth | With lifetimes and snapshot intervals cut about tenfold |
| --- | --- | --- | --- |
| Memory | 1,343 MB | 1,369 MB | replicas 625 to 633, gateways 135 to 135, fronts 162 to 163 |
| Log | 121 MB | 165 MB | 50 to 54 |
| History | 102 MB | 103 MB | 44 to 43 |
| Descriptors | 822 | 821 | 821 to 819 |
| Metric series | 117 | 117 | 117 to 117 |
| Restart until ready | 1.9 s | 1.9 s | 3.2 to 3.2 |

The log had not levelled in the first run: one shard was still short of its first snapshot, at 128 MiB. The test's
standing job now writes five times as much. The last column is a second run of 600,040 workers and 6,399 jobs, with the
constants changed so that every cycle came round several times. In it 308 rounds were short, at twice the rate of
workers on the same cores; the first run had none.

Replicas' memory still rose by 1 to 2% over the last quarter in both. No collection that grows with jobs or workers was
found, and the cause is not known.

A reader that stays stuck cannot be sent its reason, which waits behind the unread replies. The node logs it.

## Large states

A job went into one frame with all its inputs, so 90 open rounds of 1 MB could not be backed up. A bound on each job's
inputs would hide that, but not for a state upgraded from 0.1.0, and a 64 MB reply stalls its replica. Inputs now go in
pages of their own. They are read before the jobs: read after, one could have sealed and gone, and the job's entry would
be stale. Each job is read up to the round that it had when first seen, or a fast driver would keep the backup going.

Snapshots had the same flaw. With 256 MB of inputs, on a shared 32-core machine, one run of each:

| Inputs | The loop was held by the capture | And by the snapshot's thread |
| --- | --- | --- |
| 1 MB each, encoded in one piece | 161 ms | 171 ms |
| 6 KB each, in one piece | 252 ms | 246 ms |
| 1 MB each, by reference and 2 MiB at a time | under 1 ms | 9 ms |
| 6 KB each, likewise | 49 ms | 8 ms |

Followers stand for election after 130 ms. The guess that work on another thread cannot stall the loop was wrong: the
encoder holds the interpreter while it copies. Restoring such a snapshot still takes 0.5 s in one piece, but only a replica
that is starting or far behind does that. Replay applies at most 4 MiB of entries in a step, where it was 16 entries of any size.

History that waited for its disk was shed at 128 MiB, to be copied from a peer. Three large seals at once would do that on
every replica, leaving no peer with them. Records are now shed only while the disk fails or has stalled for 10 s.

`tests/operations/test_large_states.py` has a slow test with 132 MB of inputs and three rounds of 66 MB of values. It counts
no election through the snapshots, the seals and a backup. Before kept values were stored as pages, it counted one.
