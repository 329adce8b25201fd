"""Raft with recovery from old and empty disks, as a pure core. docs/recovery.md is for operators.

The rules:

1. **The mark.** After each synced write, and before any message that depends on it, a replica puts the
   write's number and checksum in shared memory. At a start, the disk is *proven* if that write is its last,
   or its last but one under the same identity. A reboot clears the mark, and no disk image holds it.
2. **Identities.** An unproven replica stores a new random identity before it sends anything. It keeps its
   term, its vote and its log. A vote is given to an identity and names it, so a late one cannot elect that
   node's next identity.
3. **Seats.** A membership gives each node's name a seat, which is vacant or held by one identity. A quorum is
   more than half of all the seats, vacant ones included, and only a seat's holder counts toward it. Every
   replica answers votes and appends by Raft's usual rules; the candidate or leader decides whose answers
   count. A follower may count an entry's holders too, by the same rule: see holders.py.
4. **Changes.** A leader adds, removes, vacates or fills one seat at a time. It does so only after the last
   change and an entry of its own term have committed. A membership is in force as soon as it is in the log.
   On hearing a new identity, the leader vacates the old one's seat, and fills it when the new one has caught
   up.
5. **Two ways to win.** A seated candidate wins with a quorum. Any candidate also wins if **every name** in
   its membership grants its vote, seated or not, and fewer than half of them are *lost*. Each vote must come
   from the identity that granted the pre-vote just before: the *roll*. A replica is lost from when it finds
   its disk empty, damaged or behind its mark until it has caught up.
6. **The fence.** The first entry of a leader that won by every name is a *unanimous* membership of the
   identities that voted. While that is in force, a quorum is all of its seats, for commits and for elections.
   Once it has committed, the leader logs the same seats with the usual quorum.
7. **Founding.** A founder's log starts with a membership of vacant seats, read from the one-use file
   `found-<group>`. So a first election is won by every name, and a restored copy of a founding folder is only
   another old disk. An empty folder without the file is lost.
8. **Force.** A forced candidate raises the high 32 bits of the term, the *epoch*, so its log outranks every
   earlier one. The epoch is also at least the seconds since 2026 by the operator's clock, so it outranks
   recoveries that this disk never heard of. Replicas take epochs in turn, in the order of the group's list of
   nodes, so that two sides choose different ones. That can put one 5 s ahead of the clock, so `recover` first
   looks for 6 s. The replicas that granted its pre-vote are its membership. Any answer, or a request from a
   better log, shows that a replica is not gone. A candidate whose log is of an earlier epoch than its term
   cannot win with a quorum, but only by every name or by force. While replicas are being moved, a log may
   not seat those that hold a better one. So the order names *witnesses*, which must grant the pre-vote too.

Why this is safe:

Call a disk *bad* from when it forgets something it had synced until its replica has caught up and is seated
again. Assume that fewer than half the seats of each membership in use have bad disks at one time, and that
nobody forces a recovery. Messages may be lost, repeated or delayed without limit, those of dead identities
included. Clocks play no part.

**An identity never forgets.** It speaks only after the mark covers what it says, and it outlives a restart
only on a disk that has the marked write. So each identity is a correct Raft server that may stop for good. A
replica whose disk is not bad is moreover one correct Raft server across all its identities, since it keeps
its term, vote and log.

**Without elections by every name, this is Raft with single-server changes.** Any quorum before a change
shares an identity with any quorum after it: vacating only removes quorums, filling only adds them, and adding
or removing a seat is Raft's own case. Swapping an identity in one step would break this, as {a, old b} and
{new b, c} do not meet. Every commit is on a majority of names, so some disk that is not bad holds it.

**An election by every name meets every quorum in a good disk.** A quorum of the candidate's membership, or of
one a change away, covers at least half of the candidate's names, and fewer than half are bad. A membership
further ahead has a committed entry that the candidate lacks, so a good disk refuses it. Let the candidate win
term T.

- No one else wins T, because that good disk votes once in a term. - The winner holds every entry committed in
a term before T. A good disk acknowledged the entry, and did so before it voted, because the vote raised its
term to T. It granted the vote only to a log at least as up to date.

The roll keeps those two true when the votes are far apart in time. Every voter kept its disk from the moment
the candidate stood until it voted, so bad disks are counted at that one moment. Without it, b can vote, lose
its disk, be seated again by the old leader a and commit with it; a can then lose its disk and grant the
delayed request.

**The fence shuts out the old membership.** Votes are not given at one instant. After x has voted, x and old b
can elect x in a later term and commit; b can then lose its disk and grant the delayed request. If the winner
could commit with new b alone, it would contradict x. But it needs every name to store its first entry in term
T, and x refuses. Until then it has confirmed nothing, and has overwritten no good copy of a committed entry:
earlier terms' entries are in its log, and the holders of later ones refuse it. Once every name has stored
that entry, no earlier leader can commit again, and any later quorum includes a good disk that refuses a
candidate without the entry. From there the usual argument applies to the new identities.

A bad disk cannot always be seen: an old copy after a reboot looks current, and so does damage to the very
last write. The argument counts such disks as bad. The *lost* flag is not part of it; it only stops the group
when the assumption is visibly false. A replica that sees a leader contradict a committed entry within one
epoch exits and says so.

Checking it:

`make model` checks these rules exhaustively at small bounds: see models/README.md.

`python -m tests.sim.chaos 0 19999` runs the real member and storage code on a seeded fake clock, network and
disk. It injects kills, power cuts, torn writes, old, wiped, damaged, full and slow disks, pauses, partitions,
stray messages, clock skew and membership changes. Each seed must change no applied entry and must heal. It
takes about 12 CPU-minutes.
"""
