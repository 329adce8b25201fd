"""Makes a round's sheet of results, and reads contributions back out of runs."""

import math
from collections.abc import Generator
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from msgspec import Struct

from tallyhouse import limits
from tallyhouse.aggregates import Values
from tallyhouse.model.job import JobSpec, share_of
from tallyhouse.model.outcome import FIRST_CODE
from tallyhouse.model.seal import CONTRIBUTOR, KeptValues
from tallyhouse.rounds.replicated._sheet import RoundResults, gather
from tallyhouse.rounds.replicated.state import Round
from tallyhouse.values import BLOB

if TYPE_CHECKING:
    from tallyhouse.rounds.replicated._sheet import Rules

SEAT_OUTCOME = np.dtype([("worker", "<u8"), ("outcome", "<u4")])  # outcome 0 is none
GATHER_BYTES = 2 * limits.MIB  # of values, in one piece


class Image(Struct, array_like=True):
    """A sheet as it stands, but for its cells, which are stored apart to be compressed."""

    others: dict[tuple[int, int], int] = {}
    accepted_runs: memoryview = memoryview(b"")


class Contributions(NamedTuple):
    people: bytes  # CONTRIBUTOR rows, sorted by origin and seat
    values: Values
    arrivals: list[int]

    def kept_values(self) -> KeptValues:
        return KeptValues(self.values.kind.tobytes(), self.values.word.tobytes(), self.values.blobs)


def new_sheet(round_: Round, image: Image, cells: bytes) -> RoundResults:
    times = round_.started, round_.spec.deadline, round_.expires
    return RoundResults(
        (cells, image.others, image.accepted_runs), round_.sealed, times, rules_of(round_.spec)
    )


def rules_of(spec: JobSpec) -> "Rules":
    aggregate = spec.aggregate
    low, high = aggregate.bounds or (math.nan, math.nan)
    room = share_of(spec.late_share, spec.fanout), limits.ROUND_BYTES, aggregate.room_bytes
    return (
        low,
        high,
        aggregate.rounded_bounds,
        *room,
        aggregate.growth(0),
        aggregate.passed,
        spec.seats_per_worker,
    )


def image_of(sheet: RoundResults) -> Image:
    return Image(dict(sheet.others), sheet.accepted_runs)


def is_filled(sheet: RoundResults) -> bool:
    """Whether every seat has a receipt, for fresh work or late."""
    outcomes = np.frombuffer(sheet.cells, SEAT_OUTCOME)["outcome"]
    return bool(outcomes.min() > 0 and outcomes.max() < FIRST_CODE)


def contributions(key: int, runs: bytes | memoryview, more_runs: bytes = b"") -> Contributions:
    """What a round counts of these runs."""
    return _read(key, runs, more_runs, len(runs) + len(more_runs))


def gathering(key: int, runs: memoryview, more_runs: bytes) -> Generator[bytes, None, Contributions]:
    """The same in pieces, as an aggregate's `pieces` are, since copying a full round's values takes long."""
    found = _read(key, runs, more_runs, GATHER_BYTES)
    blobs = found.values.blobs
    count = found.values.kind.tobytes().count(BLOB) if blobs else 0
    while len(blobs) < count:
        yield b""
        blobs += gather(key, runs, more_runs, len(blobs), GATHER_BYTES)[3]
    return found


def _read(key: int, runs: bytes | memoryview, more_runs: bytes, room_bytes: int) -> Contributions:
    people, kinds, words, blobs, arrivals = gather(key, runs, more_runs, 0, room_bytes)
    rows, kind, word = (
        np.frombuffer(people, CONTRIBUTOR),
        np.frombuffer(kinds, "u1"),
        np.frombuffer(words, "<u8"),
    )
    values = Values(kind, word, rows["worker"], rows["origin"], rows["seat"], blobs)
    return Contributions(people, values, arrivals)


def receipts(sheet: RoundResults) -> int:
    """How many seats have one."""
    outcomes = np.frombuffer(sheet.cells, SEAT_OUTCOME)["outcome"]
    return int(np.count_nonzero((outcomes > 0) & (outcomes < FIRST_CODE)))
