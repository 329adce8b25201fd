"""A shard's sealed history: its records, and the calls by which replicas share them."""

from collections.abc import Iterable, Iterator
from itertools import count, repeat
from typing import NamedTuple

import msgspec

from tallyhouse.wire.cuts import NO_CUTS, Cuts

DROP = b"\xff"
JOB_BYTES = 4  # a key starts with its job's id

Spans = tuple[tuple[int, int], ...]
"""A set of sequence numbers, as rising half-open ranges that do not touch."""


class Record(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What the state machine emits. `seq` rises by 1 from 1, and a key's highest `seq` wins.

    `expires` is on the shard's clock. A key that starts with DROP is a drop order: once it expires,
    every earlier record whose key starts with the rest of it is gone.
    """

    seq: int
    key: bytes
    body: bytes
    expires: float

    @property
    def drops_a_job(self) -> bool:
        """Such an order also has the disk wiped, which is too costly for one that only frees space."""
        return self.key.startswith(DROP) and len(self.key) <= len(DROP) + JOB_BYTES


class KeyRange(NamedTuple):
    start: bytes
    end: bytes
    is_whole: bool = False  # all of its records go, so none need be read


class Trimmed(NamedTuple):
    """Where to find one job's trimmed records."""

    seq: int  # they have no higher numbers
    ranges: tuple[KeyRange, ...]


class Keeping:
    """Judges records by their own word. A shard's state may know that some last longer, or are trimmed."""

    def expiry(self, record: Record) -> float:
        """No sooner than `expires`. A large body may have been left out."""
        return record.expires

    def has_expired(self, record: Record, now: float) -> bool:
        return (record.expires <= now and self.expiry(record) <= now) or self.is_trimmed(record, now)

    def is_trimmed(self, record: Record, now: float) -> bool:
        return False

    def slimmed(self, record: Record) -> bytes:
        """Its body, less what a trim has made needless."""
        return record.body

    def trimmed(self, now: float) -> list[Trimmed]:
        return []

    def for_sweep(self) -> "Keeping":
        """What deletes records, which may spare some that no reader is given."""
        return self

    def still_needs(self, order: Record, now: float) -> bool:
        """Whether a replica that has been away until now could find the order's rows only by the order."""
        return False


AS_STORED = Keeping()


class Records(NamedTuple):
    """Stands for one job's records with numbers in a row, on their way from the state machine to disk."""

    seq: int  # of the first
    keys: list[bytes]
    bodies: list[bytes]
    expires: float


def one_by_one(records: Iterable[Record | Records]) -> Iterator[Record]:
    for each in records:
        if isinstance(each, Records):
            yield from map(Record, count(each.seq), each.keys, each.bodies, repeat(each.expires))
        else:
            yield each


class Row(Record, frozen=True):
    """A stored record, and when to delete it or carry out its order.

    A record stays as long as any that it replaced would have, so that a replica which was away, and
    still has one of those, hears of the replacement.
    """

    due: float


class Lookup(msgspec.Struct, frozen=True, tag="history.lookup"):
    """Asks for the rows of these keys, and for the drop orders that bear on them."""

    keys: list[bytes]
    max_bytes: int


class ListKeys(msgspec.Struct, frozen=True, tag="history.list_keys"):
    """Asks for the first `limit` keys from `start` up to, and without, `end`."""

    start: bytes
    end: bytes
    limit: int


class Copy(msgspec.Struct, frozen=True, tag="history.copy"):
    """Asks for the first rows of these gaps, unless the rows beside them have other numbers over there."""

    gaps: Spans
    beside: dict[int, int] = {}  # a hash of each one's key, by its number


class CopyFiles(msgspec.Struct, frozen=True, tag="history.copy_files"):
    """Asks for the next piece of a copy of the history's files, or for the last one again."""

    name: bytes  # random, for one copy
    least_bytes: int  # it is refused unless the files' size is between these
    most_bytes: int
    piece: int = 0


class Part(NamedTuple):
    file: int  # of large bodies, or 0 for the database
    offset: int
    data: bytes


class Piece(msgspec.Struct, array_like=True):
    parts: list[Part] = []
    removed: list[int] = []  # files that are no longer needed
    database_bytes: int | None = None  # only in the last


HistoryCall = Lookup | ListKeys | Copy | CopyFiles


class FindStrays(msgspec.Struct, frozen=True, tag="history.find_strays"):
    """Its reply is a HistoryReply, whose `keys` are those that the replica surely has no stray of."""

    keys: list[bytes]


class Reinstate(msgspec.Struct, frozen=True, tag="history.reinstate"):
    """Asks the leader to log these strays again. Its reply is a number by which they are all stored."""

    records: list[Record]
    epoch: int


class ReadLineage(msgspec.Struct, frozen=True, tag="history.read_lineage"):
    """Asks a replica for its Lineage: see replica/history/upgrading.py."""


class Lineage(msgspec.Struct, frozen=True):
    clock: float  # of its last entry
    numbering: tuple[int, int]
    submitted: int  # by all jobs
    is_doubtful: bool  # its log shows that a leader numbered records otherwise


class HistoryReply(msgspec.Struct, frozen=True, tag="history.reply"):
    """One replica's evidence. It speaks only for `held`, so one that can read nothing sends the defaults.

    `head` is the highest `seq` that it knows of. `keys` are those answered or listed.
    A reply to Copy that holds none of the gaps says which it `lacks` and cannot get back by itself. It also
    gives the rows of the first part that it `doubts`, where an abandoned history may have deleted some.
    """

    head: int = 0
    held: Spans = ()
    rows: list[Row] = []
    keys: list[bytes] = []
    lacks: Spans = ()
    doubts: Spans = ()
    cuts: Cuts = NO_CUTS
    is_numbered_otherwise: bool = False  # than the one that asked to Copy
    piece: Piece | None = None  # for CopyFiles, unless that is refused
