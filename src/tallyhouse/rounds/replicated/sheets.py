"""Makes a round's sheet of results, and reads contributions back out of runs."""

import math
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from tallyhouse import limits
from tallyhouse.aggregates import Values
from tallyhouse.model.job import share_of
from tallyhouse.model.seal import CONTRIBUTOR
from tallyhouse.rounds.replicated._sheet import RoundResults, gather
from tallyhouse.rounds.replicated.state import Round

SEAT_OUTCOME = np.dtype([("worker", "<u8"), ("outcome", "<u4")])  # outcome 0 is none


class Image(Struct, array_like=True):
    """A sheet as it stands, but for its cells, which are stored apart to be compressed.

    Format 1 had a third field, which decoding passes over.
    """

    others: dict[tuple[int, int], int] = {}
    accepted_runs: memoryview = memoryview(b"")


class Contributions(NamedTuple):
    people: bytes  # CONTRIBUTOR rows, sorted by origin and seat
    values: Values
    arrivals: list[int]


def new_sheet(round_: Round, image: Image, cells: bytes) -> RoundResults:
    spec, aggregate = round_.spec, round_.spec.aggregate

    low, high = aggregate.bounds or (math.nan, math.nan)
    room = share_of(spec.late_share, spec.fanout), limits.ROUND_BYTES, aggregate.room_bytes
    rules = low, high, *room, aggregate.growth(0), aggregate.passed
    contents = cells, image.others, image.accepted_runs
    return RoundResults(contents, round_.sealed, (round_.started, spec.deadline, round_.expires), rules)


def image_of(sheet: RoundResults) -> Image:
    return Image(dict(sheet.others), sheet.accepted_runs)


def contributions(sheet: RoundResults, key: int, runs: bytes = b"") -> Contributions:
    """What a round holds, with its share of runs that have yet to be recorded."""
    people, kinds, words, blobs, arrivals = gather(key, sheet.accepted_runs, runs, 0, limits.ROUND_BYTES)
    rows, kind, word = (
        np.frombuffer(people, CONTRIBUTOR),
        np.frombuffer(kinds, "u1"),
        np.frombuffer(words, "<u8"),
    )
    return Contributions(
        people, Values(kind, word, rows["worker"], rows["origin"], rows["seat"], blobs), arrivals
    )
