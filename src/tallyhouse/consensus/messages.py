"""What members say to each other. Any message may be lost, delayed or repeated."""

import msgspec

from tallyhouse.consensus.membership import Membership


class Entry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The application's data, a new membership, or neither at the start of a term."""

    term: int
    data: bytes | None = None
    membership: Membership | None = None


class Position(msgspec.Struct, frozen=True, array_like=True):
    """The place in the log at which a snapshot was taken."""

    index: int = 0
    term: int = 0
    membership: Membership | None = None


class _Message(msgspec.Struct, frozen=True, array_like=True, gc=False):
    term: int  # the sender's


class Append(_Message, frozen=True, tag="raft.append"):
    """Entries that follow `prev_index`. With none, it is a beat."""

    prev_index: int
    prev_term: int
    entries: list[Entry]
    commit: int
    sent_at: float  # on the leader's clock, which is the only one to read it
    contact_age: float
    slack_s: float = 0.0  # how much later than usual the next beat may come
    starved_s: float = 0.0  # and later still, as the leader keeps stalling: see stalls.py
    may_wait: bool = False  # the follower need not sync at once: see reserves.py
    wants_digest: bool = False  # the follower should apply at once, and reply: see witnesses.py
    agreed: int | None = None  # a majority's digest at `commit`
    wants_audit: bool = False  # the follower should check its state against its disk
    trip_s: float = 0.0  # as in Latency, or this follower's own if that is longer
    sync_s: float = 0.0  # as in Latency
    tell: tuple[str, ...] = ()  # the followers that it should tell what it has synced: see holders.py


class Appended(_Message, frozen=True, tag="raft.appended"):
    identity: int
    match: int  # the log is the leader's, and synced, up to here
    sent_at: float  # of the last Append seen
    fit: bool  # able and willing to lead
    rewind_to: int | None = None  # the Append did not fit: try after this index
    diverged: bool = False  # a forced recovery dropped entries that it has applied
    shortage: int = msgspec.field(default=0, name="cramped")  # see Placement
    is_jammed: bool = False  # its last write failed
    # An entry that its state cannot take, so that it needs a snapshot from there on.
    corrupt_at: int = msgspec.field(default=0, name="astray_at")
    applied: int = 0
    digest: int | None = None  # of its state there
    is_audited: bool = False  # its own disk gives that state
    held_s: float = 0.0  # since the Append of `sent_at` came
    sync_s: float = 0.0  # that its writes take,
    slowest_sync_s: float = 0.0  # and the slowest of the last few


class Holds(_Message, frozen=True, tag="raft.holds"):
    """To a follower, from its leader or another follower: see holders.py."""

    identity: int
    match: int  # as in Appended


class Chunk(_Message, frozen=True, tag="raft.chunk"):
    """With no data, it only asks how much has arrived."""

    transfer: int
    attempt: int  # rises each time that the sender goes back
    position: Position
    size: int
    checksum: int  # of the whole snapshot
    offset: int
    data: bytes


class ChunkReceived(_Message, frozen=True, tag="raft.chunk_received"):
    transfer: int
    attempt: int
    offset: int
    missed: bool  # the chunk that it answers began past `offset`


class VoteRequest(_Message, frozen=True, tag="raft.vote_request"):
    """A pre-vote asks about the term after the sender's, and changes nothing."""

    identity: int
    pre_vote: bool = msgspec.field(name="trial")
    last_index: int
    last_term: int
    sent_at: float = 0.0  # on the candidate's clock
    trip_s: float = 0.0  # the longest that it knows of
    sync_s: float = 0.0  # that its writes take


class Vote(_Message, frozen=True, tag="raft.vote"):
    identity: int
    pre_vote: bool = msgspec.field(name="trial")
    request_term: int
    candidate: int  # the identity that asked: after a rollback, its node may stand in that term again
    granted: bool
    lost: bool  # its disk was visibly old, empty or damaged, and has not caught up
    asked_at: float = 0.0  # the request's `sent_at`, plus any time for which it was put off
    sync_s: float = 0.0  # that its writes take


class TakeOver(_Message, frozen=True, tag="raft.take_over"):
    """From a leader to its successor: stand for election now."""


class Order(msgspec.Struct, frozen=True, array_like=True):
    """An operator's consent to lose data, and what the operator saw before giving it."""

    gone: list[str]  # the only replicas that the group may go on without
    term: int  # the highest of any replica. One that has passed it ignores the order.
    least_epoch: int = 0
    witnesses: list[str] = []  # must accept the candidate's log, even if that gives them no seat
    author: str = ""  # the id of the operator's token


class Force(_Message, frozen=True, tag="raft.force"):
    """Passes on an order, so that the best log within reach is used."""

    order: Order


Message = Append | Appended | Holds | Chunk | ChunkReceived | VoteRequest | Vote | TakeOver | Force
