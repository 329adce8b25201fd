"""Timings and sizes. Safety depends on none of them. latency.py lengthens those that wait for an answer.

- Beat: 40 ms.
- Added to the beat and to each silence below, while a group rests: 160 ms for a shard, and 60 ms for the
  catalog.
- Election after silence: 130 to 220 ms, by rank. Slow nodes rank last, and a replica that is short of CPU or
  disk waits 120 ms more.
- Election when the leader's whole node is silent: As after a reset, once its front and gateways have ignored
  a probe: 68 ms, or 52 on a busy shard, and three round trips. Not while starved, nor for 5 minutes after a
  false alarm.
- Election after the leader's connection resets: Up to 34 ms, by rank, and 45 more if it is short of CPU or
  disk. Replicas that still hear the leader refuse.
- A leader with over 20,000 rounds open: Gets 5 ms more for each further 1,000, up to 400 ms, unless its
  connection resets. It gets 250 ms after an entry of 2 MiB.
- A leader without a quorum steps down: 300 ms, or up to 700 ms while it is starved. 1.5 s more if it waits
  for a starved follower, and the others are gone.
- A starved leader hands over: Once it has led for 5 s.
- A leader whose disk is behind its followers' hands over: 250 ms.
"""

from dataclasses import dataclass

from tallyhouse.limits import MIB


@dataclass(frozen=True)
class Tuning:
    beat_s: float = 0.04
    rest_after_s: float = 2.0  # without an entry, before beats may be as slack as the service allows
    overdue_s: float = 0.048  # silence after which the leader's node is probed: see replica/leader_probe.py,
    paced_overdue_s: float = 0.032  # or this, while entries come at least so often
    election_s: float = 0.13  # silence before the first in rank stands
    election_rank_s: float = 0.04
    slow_leader_s: float = 0.5  # a silence that ends sooner is added to the next timeouts,
    leeway_fade: float = 0.05  # less this much each second
    backoff_s: float = 0.25  # added too by each term that ends in silence,
    backoff_within_s: float = 10.0  # this soon after another did,
    most_leeway_s: float = 0.75  # up to this
    reset_election_s: float = 0.0  # election_s and its rank, once the leader's connection has reset
    reset_rank_s: float = 0.015
    retry_s: float = 0.06  # between pre-votes
    loyalty_s: float = 0.1  # a leader heard this recently is not voted against
    quorum_s: float = 0.3  # a leader without a majority this long steps down
    most_grace_s: float = 0.4  # more for a starved one. While a deaf one still speaks, nobody else stands.
    sole_grace_s: float = 1.5  # more while it needs a starved follower, and the rest were gone already
    disk_stall_s: float = 0.25
    disk_retry_s: float = 0.2
    snapshot_retry_s: float = 2.0
    scrub_s: float = 1.0  # between pieces
    purge_s: float = 20.0  # the longest wait before a purge starts
    transfer_s: float = 0.2  # for a successor to take over
    heir_s: float = 2.0  # for a named successor to be ready
    patience_s: float = 1.0  # left to a proven majority before recovery is tried in its place
    force_pre_votes: int = 25  # a forced recovery takes a replica to be gone once it has ignored this many
    force_s: float = 10.0  # how long an operator's consent lasts, unless those pre-votes need longer
    lone_retry_s: float = 0.1  # at most, between them, for a replica that expects no answer
    resend_s: float = 0.3  # without news of a snapshot's chunks, before the follower is asked how far it is
    give_up_s: float = 30.0  # of its silence, before the leader lets go of the snapshot
    batch_bytes: int = MIB
    window_bytes: int = 4 * MIB  # sent to one follower and not yet synced there
    chunk_bytes: int = MIB // 4
    chunks_in_flight: int = 4
    memory_bytes: int = 8 * MIB  # of applied entries; older ones are read back from disk
    apply_entries: int = 16  # in one step, so that a backlog does not hold up replies
    apply_bytes: int = 4 * MIB  # likewise
    large_bytes: int = 8 << 10  # from which an entry's commit is made known before it is applied
    apply_gap_s: float = 0.14  # on a follower, while it hears its leader
    reserve_s: float = 0.14  # for which a reserve may leave entries unsynced: see reserves.py,
    reserve_entries: int = 12  # unless they are this many, or fill a batch
    reserve_pause_s: float = 0.003  # from a commit to the next entry, without which no follower is a reserve
    call_up_s: float = 0.001  # added to the time after which a commit is slow
    far_s: float = 0.004  # a round trip from which followers tell each other of syncs: see holders.py
    snapshot_bytes: int = 128 * MIB
    settle_s: float = 3.0  # after a term ends, in which a routine snapshot would slow the failover
    snapshot_entries: int = 20_000
    snapshot_work: int = 150_000  # see `Service.work`. A shard replays so much in about 2 s.
