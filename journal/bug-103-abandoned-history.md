# Bug 103: after a forced recovery, replicas served abandoned seals (history and drivers)

**Found by** two independent model testers, of storage and of recovery. Tickets have their own entry.

**How it showed.** Nodes gave different seals for one round, and a key got another's grade. Returning replicas copied abandoned rows from each other. A running `map` gave other keys' grades.

**Cause.** History was erased only when a snapshot replaced a log. Nothing in a file or a reply said which log had made it, and drivers matched seals by number alone.

**Fix.** The first entry of every term makes a cut (`wire/cuts.py`). The state, the history file and each reply carry the cuts. A file that passes the place where it parts from
the log deletes the rows above it, and doubts the rest until a peer gives them or none has better. A peer that passes it is ignored. An epoch's first leader logs its cut
before it serves. A backup is held to one epoch. `map` asks again for a round that was lost, and `Round.result` raises `Conflict`.

**Wrong guess.** The reviewed remedy had one cut for each epoch. But a forced winner commits its last entry, which the others may have replaced in a later term. Those records
come before the epoch's cut, and differ. Hence a cut for each term, of which the last 32 and those beside a change of epoch are kept.

A replica that returns with the only copy of a gap keeps it, and gives it to the others. A file from before cuts is kept if the shard's first cut was in that file's epoch
(`tests/replica/test_history_before_cuts.py`).
A driver does not compare the job's name, since a recovery may rename a job, and ids are no longer used again.

If an upgrade began with `recover`, the first cut is in a new epoch, and such a file used to be erased. But only one entry is ever in flight, so all before the winner's last one
was committed in its old epoch. The first cut now has that epoch and number as its `origin`, and a file of that epoch keeps its records up to there. So it does if the snapshot
that it is sent has no cuts yet, or if the first cut has been forgotten. On real nodes with 0.2.0's data, a seal that read as expired came back with the node.
A file of any other epoch is still erased: an earlier release's recovery parted from it, at a place that nothing recorded.

**Test.** `tests/wire/test_cuts.py`, `tests/replica/test_healing.py`, `tests/replica/test_simulated_shard.py` and `tests/faults/test_lost_rounds.py`.

**Cost.** History's format is 2. A replica that passed a cut copies its whole history, as before, and is not ready while the only peers that might have better are down.

## The same key with another input

**Found by** reading. A driver compared only the key of a keyed round, and a waiting HTTP submit compared no input at all.

**Fix.** Both now check the seal's `question`, which hashes the input. A round that opened in format 1 has a question that only the input itself could check.
So a seal of an earlier release passes on its key, as no recovery that a driver of this release sees can have made it. Such a round that seals now gets a question of the usual kind.

**Test.** `tests/faults/test_lost_rounds.py`, `tests/web/test_lost_rounds.py` and `tests/replica/test_old_rounds.py`. It costs a hash or two for each seal.
