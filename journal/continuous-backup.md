# Continuous backup

## The problem

A backup was a full copy into a local file, so a nightly one could lose a day. A restore made a new secret and CA, so every worker needed a new profile.

History already has sequence numbers, and can be read from where the last read ended. The hard part is the jobs: a shard may have 20,000, and one job a million queued inputs.

## How the jobs' changes are found

CPU of one replica for one pass, on one core of a shared machine, with inputs of 200 bytes.

| Option | 20,000 idle jobs | 1,020,000 queued, of which 100 have moved |
| --- | --- | --- |
| Read every job again, as a file does, and compress it against the last | 168 ms, 16.6 MB | 38 ms, 17.4 MB |
| **The replica keeps a shallow copy, and sends the difference** | 70 ms, nothing | 6 to 16 ms, 23 kB |
| The same, the first time | 2.2 s, 30 MB | 136 ms, 24 MB |

Two options were not built. Shipping the log gives any instant, but a restore would replay every result. Marking jobs as they are changed would make idle ones free, but one forgotten mark loses data in silence, where a comparison covers each new field by itself.
The simulator's replay check adds up the changes every 13 entries, and compares the sum with the job that a file would hold.

The follower keeps no job. So after its restart, or the loss of the replica with the copy, the jobs in memory are sent once more. A shard's limit on inputs bounds that, and spooled inputs are history, which is never sent twice.

A family of jobs is copied at one moment, with its inputs. So a follower's cursor is never rewound, as it is for a file, whose inputs are read before its jobs.

## One writer

Each segment has a number, and is created only if that is free. A writer that loses exits. One that gets no answer tries again, and knows its own bytes.
That alone would let a second writer throw out the first, so it first watches the status for 5 s, and is refused if that changes. No clocks are compared.

obstore does not sync a folder, so segments go through the same drafts as large values. SeaweedFS took up to 19 s over its first conditional write after it started.

## Credentials

| Option | Verdict |
| --- | --- |
| The secret and the CA's key in the backup | Whoever can read the bucket is an admin, and can pose as a node. |
| The same, encrypted by the admin's token | So is whoever once had that token, even after it is revoked. |
| The same cluster id, with a new prefix in the store | An old node or disk could join, and a seal would not say which cluster made it. |
| **No secret in the backup, and a new id that takes the old one's tokens** | The operator must keep the folder that `init` wrote, as adding a node already needs. |

The secret also signs tickets. A new key for them would answer an old result `not offered`, which is false if the old cluster counted it. A new epoch answers `unknown`, cancels old tasks, and passes over lost jobs' ids, by the code that a forced recovery uses.

## Wrong guesses

- The copy was first made in one call. At 20,000 jobs that outlasts the second for which a front waits for a follower, so it would always have ended on the leader. It is now made a page at a time, of 5 ms each.
- Any replica was first asked for the difference, on the guess that the one with the copy would answer. In an overload it missed that second, and passes failed: the lag reached 11.2 s. The call now names its node.
- Each call was first followed by a rest as long, as for a file. A pass has about 35 calls in the last workload below, and the rest made its lag 6.3 s, and 10.0 s through the faults. With 1,500 jobs it reached 20 s. Passes now rest only between them. A page's 5 ms are now of CPU, so that a starved replica does not make hundreds. The two were not measured apart.
- A restore took a spool up to the last block that it had. Blocks that are read after the jobs can have a gap, so it now stops at the first.

## Measured

`python -m tests.operations.backup_under_load scenarios/storm.toml --scale SHARE --follow FOLDER`, with the nodes, the fleet and the backup all on three shared cores.

| Share of the storm | Results a second | Median lag | Worst | Answer p99 | The same with no backup |
| --- | --- | --- | --- | --- | --- |
| 0.06 | 28,000 | 1.6 s | 3.6 s | 2,590 ms | 2,477 ms |
| 0.1, which overloads these cores | 18,000 | 2.8 s | 5.4 s | never | never |

One run of each. The follower used 2.4 s of CPU in 65 s, with its start, and stored 4 MB at 0.06. Both backups were restored to a time in mid storm, and all 731 and 960 seals and lists matched on every node.
The full storm has not been run with it. By proportion it would store 1 MB a second.

Rounds cost more than results do, and the full storm has 250 a second. With about 600 a second in one shard, 70,000 inputs queued and 700 idle jobs, the lag was at most 2.5 s, and 7.0 s while each node in turn was frozen or killed.

## A reader's place after a restore

A restored job uses its lost rounds' numbers again. With the old credentials kept, a stream's `Last-Event-ID` or a saved `after=` then passes over the new rounds (bug 2280, [since fixed](bug-3022-readers-skipped-seals.md)).

| Option | Why not |
| --- | --- |
| Never use a number again | A backup does not know how far the job had got, and a job's rounds have no gaps. |
| Refuse a place past the job's last round | Readers may wait for a round to come. And it finds nothing once the job has caught up. |
| Put the cluster in each event's id | It would mend streams, but a node of an earlier release refuses such an id, so it must wait for the format switch. A bare `after=` still could not tell. |
