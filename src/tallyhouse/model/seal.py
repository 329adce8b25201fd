"""The unchangeable record of a round, and its contributor list."""

import hashlib
from collections.abc import Iterable, Iterator
from typing import Annotated, Literal

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from tallyhouse.formats.older import Since, marked_places
from tallyhouse.limits import RESULT_BYTES
from tallyhouse.model._packing import unpack
from tallyhouse.model.job import UNDECIDED
from tallyhouse.model.packing_rules import ROW

Status = Literal["complete", "partial", "short"]
ClosedBy = Literal["quorum", "deadline", "decided", "exhausted", "cancelled"]
Withheld = Literal["short", "cancelled", "withdrawn", "expired", "no_input", "too_large"]
SEAT_STATES = ("fresh", "owed", "silent", "failed", "unoffered")
CONTRIBUTOR = np.dtype([("origin", "<u4"), ("seat", "<u4"), ("worker", "<u8")])
SERIAL_BITS = 20  # a worker's id is a gateway's random prefix, then a serial number
LISTED_NAMES = 256  # a seal with more contributors hashes their marks. It must not change.
_APART = b"\xc1"  # the one byte that no MessagePack starts with


class TagSeats(Struct, frozen=True, kw_only=True):
    """What became of the seats of one of a panel's tags. The fields mean what a seal's do."""

    seats: int
    floor: int
    fresh: int
    owed: int
    silent: int
    failed: int
    unoffered: int
    eligible: int  # when it sealed
    interrupted: int = 0  # failed seats that used up their attempts partly on workers that were lost


class SourceRound(Struct, frozen=True, array_like=True, gc=False):
    """The round that a following job's round is about."""

    round: int
    status: Status
    digest: bytes
    withheld: Withheld | None = None  # why no worker was asked about it: see model/source.py


class SealRecord(Struct, frozen=True, kw_only=True, array_like=True, gc=False):
    cluster: str  # the id of the cluster that sealed it, which a restored cluster does not share
    job: str
    job_id: int
    round: int
    key: str | None
    question: bytes  # a hash of the input, key and handler version
    status: Status
    closed_by: ClosedBy  # "exhausted": each seat had answered, or had failed or been lost for good
    fanout: int
    floor: int  # if a panel's tag fell short, the fresh results and those that its tags lacked
    quorum: int
    fresh: int  # fresh + owed + silent + failed + unoffered == fanout
    owed: int
    silent: int
    failed: int
    unoffered: int
    late: int
    started: float  # the scheduled start, on the shard's clock plus any time for which that stood still
    elapsed: float  # seconds from then until the leader sealed it
    deadline: float
    skipped: int  # starts missed just before this round
    eligible: int  # live workers that had the handler and tags, free or not
    arrivals: list[int]  # fresh results in each twentieth of the deadline
    zones: dict[str, list[int]]  # seats in the order of SEAT_STATES; zone "" is unknown or none
    failures: dict[str, int]  # failed seats by reason
    errors: list[str]  # a few of the handlers' error texts
    result: bytes | None  # as the aggregate encodes it; None for an empty round
    names: dict[int, str]  # of the workers that the result names
    contributors: bytes  # SHA-256 of the CONTRIBUTOR rows, sorted by origin and seat
    digest: bytes = b""  # see digest_of
    # A seal of format 1 ends here, and is read with these defaults.
    version: str | None = None  # of its workers' handler; "*" if the job mixes versions
    waiting: int = 0  # the owed seats that had no worker yet,
    unknown: int = 0  # and those whose workers could not be judged. The other owed seats were running.
    retried: int = 0  # seats that were offered to more than one worker
    sealed_at: float | None = None  # Unix time on the leader's machine, for people only
    # A seal of format 2 ends here.
    needs: tuple[str, ...] | None = None  # the tags that its workers had to have, sorted
    panel: dict[str, TagSeats] | None = None
    cancelled: bool = False  # its input was withdrawn before it started, so no seat was offered
    # A seal of format 3 ends here.
    aggregate_hash: bytes | None = None  # of the definition, without which the result cannot be read
    values_hash: bytes | None = None  # of its contributors' values, if the job keeps them
    retrying: int = 0  # the running seats whose tasks had asked to retry
    names_hash: bytes | None = None  # of its contributors' names: see `name_lines` and `name_mark`
    # A seal of format 4 ends here.
    benched: int = 0  # matching live workers that were benched or draining, if it lacked workers as it sealed
    stuck: int = 0  # likewise, those whose every slot held a task past its deadline
    disrupted: bool = False  # it was short at its deadline, and the cluster had a fault while it was open
    # A seal of format 9 ends here, and so does a later one that has no use for the rest: see `encoded`.
    most_seats: Annotated[int, Since(10)] = 0  # the job's fan-out, if `fanout` is of only some of its waves
    source: Annotated[SourceRound | None, Since(10)] = None  # of a following job

    @property
    def short_tags(self) -> list[str]:
        """Those of its panel that are under their floors."""
        return [tag for tag, seats in (self.panel or {}).items() if seats.fresh < seats.floor]

    @property
    def is_of_format_1(self) -> bool:
        return self.sealed_at is None

    @property
    def graded_by(self) -> str | None:
        """Its version, or UNDECIDED if it has none that could matter or that is known."""
        has_none = self.version is None and (self.is_of_format_1 or not self.fresh + self.late)
        return UNDECIDED if has_none else self.version

    @property
    def is_stored_apart(self) -> bool:
        """Whether `result` is only the hash of a large result: see rounds/replicated/pages.py."""
        return self.result is not None and self.result.startswith(_APART)


_DIGEST_AT = SealRecord.__struct_fields__.index("digest")
_NEEDS_AT = SealRecord.__struct_fields__.index("needs") - 1  # with the digest left out
_FORMAT_3_END = SealRecord.__struct_fields__.index("aggregate_hash") - 1  # likewise
_FORMAT_4_END = SealRecord.__struct_fields__.index("benched") - 1
_FORMAT_1_DEFAULTS = SealRecord.__struct_defaults__[1:]
_FORMAT_3_DEFAULTS = _FORMAT_1_DEFAULTS[_FORMAT_3_END - _DIGEST_AT :]
_FORMAT_4_DEFAULTS = _FORMAT_1_DEFAULTS[_FORMAT_4_END - _DIGEST_AT :]
_LATER_DEFAULTS = {
    end: SealRecord.__struct_defaults__[end - _DIGEST_AT :] for end in marked_places(SealRecord)
}


def status_of(fresh: int, floor: int, quorum: int, source: SourceRound | None) -> Status:
    """A follower's is never better than its source's."""
    if fresh < floor:
        return "short"
    return "complete" if fresh >= quorum and (source is None or source.status == "complete") else "partial"


def reference_to(result_hash: bytes) -> bytes:
    """What a seal is stored with in place of a result past RESULT_BYTES."""
    return _APART + result_hash


def name_lines(names: Iterable[str]) -> bytes:
    """What a seal's `names_hash` is the SHA-256 of, in the contributors' order. It must not change."""
    return "\n".join([*names, ""]).encode()


def name_mark(worker: int, name: str) -> bytes:
    """What stands for a name's line past LISTED_NAMES. With the id, a false name can aim at only one mark."""
    return hashlib.sha256(worker.to_bytes(8, "little") + name.encode()).digest()[:8]


def digest_of(seal: SealRecord) -> bytes:
    """SHA-256 over every other field that the seal was stored with."""
    return hashlib.sha256(digested(seal)).digest()


def digested(seal: SealRecord) -> bytes:
    if seal.result is not None and len(seal.result) > RESULT_BYTES:
        seal = msgspec.structs.replace(seal, result=reference_to(hashlib.sha256(seal.result).digest()))
    fields = msgspec.structs.astuple(seal)
    before, after = fields[:_DIGEST_AT], fields[_DIGEST_AT + 1 :]
    stored = before + after
    if after == _FORMAT_1_DEFAULTS:
        stored = before
    elif stored[_FORMAT_3_END:] == _FORMAT_3_DEFAULTS:
        stored = stored[:_FORMAT_3_END]
        if seal.panel is None and not seal.cancelled:
            stored = stored[: _NEEDS_AT if seal.needs is None else _NEEDS_AT + 1]
        elif not seal.cancelled:
            stored = stored[:-1]
    elif stored[_FORMAT_4_END:] == _FORMAT_4_DEFAULTS:
        stored = stored[:_FORMAT_4_END]
    else:
        stored = stored[: _used_length(fields) - 1]
    return msgspec.msgpack.encode(stored)


def encoded(seal: SealRecord) -> bytes:
    """As it is stored and exported. Replicas compare these bytes, so an old entry must give its old ones."""
    fields = msgspec.structs.astuple(seal)
    return msgspec.msgpack.encode(fields[: _used_length(fields)])


def _used_length(fields: tuple[object, ...]) -> int:
    """That of the earliest format, from 9 on, that has every field which is set."""
    for end, defaults in _LATER_DEFAULTS.items():
        if fields[end:] == defaults:
            return end
    return len(fields)


class KeptValues(Struct, array_like=True, gc=False):
    """Each contributor's value, in the contributors' order."""

    kinds: bytes  # one byte each
    words: bytes  # eight bytes each
    blobs: list[bytes]  # one for each BLOB kind

    @property
    def is_stored_apart(self) -> bool:
        """Whether this only stands for values that are in the round's pages."""
        return self.kinds == _APART


VALUES_APART = KeptValues(_APART, b"", [])


class Trail(Struct, array_like=True, gc=False):
    """What became of each seat of a round that keeps its values. Seats are wire.bitmaps."""

    times: bytes = b""  # for each seat, in 32 bits: 1 more than the milliseconds to its last answer, or 0
    labels: dict[str, bytes] = {}  # of the seats that were not fresh at the seal
    errors: dict[int, str] = {}  # by seat
    # Item n has the seats that were offered more than n + 1 times, or n if they are waiting or unoffered.
    attempts: list[bytes] = []
    failures: list[tuple[int, int, int]] = []  # each failed seat, with a worker that failed it and the code


class Detail(Struct, array_like=True, gc=False):
    packed: bytes
    values: KeptValues | None = None
    names: dict[int, str] = {}  # filled in when read
    # Of a round whose seats were all fresh: the refusal for any other result, and for how long.
    refusal: tuple[int, float] | None = None
    trail: Trail | None = None

    def workers(self) -> list[int]:
        """Those whose names it needs."""
        failed = [worker for _, worker, _ in self.trail.failures] if self.trail else []
        return [worker for _, _, worker in self.listed()] + failed

    def listed(self) -> Iterator[tuple[int, int, int]]:
        """Each contributor's origin, seat and worker. For a few, this is far quicker than `rows`."""
        return ROW.iter_unpack(unpack(self.packed))

    def rows(self) -> NDArray[np.void]:
        return np.frombuffer(unpack(self.packed), CONTRIBUTOR)
