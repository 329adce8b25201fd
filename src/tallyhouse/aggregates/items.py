"""Aggregates that keep whole values, each with its worker: Collect and TopK."""

import heapq
import math
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import force_setattr

from tallyhouse.aggregates.base import Base, Footprint, Values, judge_number, whole
from tallyhouse.values import BLOB, FLOAT, Scored, canonical, decode, encode

MAX_K = 1000

_unpack_entries = msgspec.msgpack.Decoder(list[tuple[int, int, int, msgspec.Raw]]).decode


class Collected(msgspec.Struct, frozen=True):
    """One item of a Collect."""

    item: Any
    worker: str
    origin: int
    seat: int


class Ranked(msgspec.Struct, frozen=True):
    """One item of a TopK."""

    score: float
    item: Any
    worker: str
    origin: int
    seat: int


class _Keeper(Base, frozen=True):
    """The result is a list of [worker, origin, seat, value], each value as its worker encoded it."""

    def workers(self, result: bytes) -> list[int]:
        return sorted({entry[0] for entry in _unpack_entries(result)})


class Collect(_Keeper, frozen=True, tag="collect"):
    """Every value, by origin and then seat."""

    @property
    def bounds(self) -> tuple[float, float]:
        return -math.inf, math.inf

    @property
    def footprint(self) -> Footprint:
        return Footprint(8, entries=1)

    def _judge(self, value: object) -> None:
        return None

    def combine(self, values: Values, missing: int) -> bytes:
        blobs = iter(values.blobs)
        floats, ints = values.word.view(np.float64).tolist(), values.word.view(np.int64).tolist()
        items = [
            msgspec.Raw(next(blobs)) if kind == BLOB else as_float if kind == FLOAT else as_int
            for kind, as_float, as_int in zip(values.kind.tolist(), floats, ints, strict=True)
        ]
        return _pack(values, range(len(items)), items)

    def read(self, result: bytes, names: Mapping[int, str]) -> list[Collected]:
        return [
            Collected(decode(bytes(blob)), names[worker], origin, seat)
            for worker, origin, seat, blob in _unpack_entries(result)
        ]


class TopK(_Keeper, frozen=True, tag="top_k"):
    """The `k` highest scores. Ties go by the item's bytes, so who held which seat does not matter."""

    k: int

    def __post_init__(self) -> None:
        force_setattr(self, "k", whole("TopK: k", self.k, MAX_K))

    @property
    def footprint(self) -> Footprint:
        return Footprint(8, kept=self.k)

    def _judge(self, value: object) -> str | None:
        scored = _scored(value)
        return "wrong_type" if scored is None else judge_number(scored.score)

    def combine(self, values: Values, missing: int) -> bytes:
        scored = [_scored(decode(blob)) for blob in values.blobs]
        cutoff = heapq.nlargest(self.k, [each.score for each in scored])[-1]
        best = [(row, each) for row, each in enumerate(scored) if each.score >= cutoff]
        ranks = [(-each.score, canonical(encode(each.item)), row) for row, each in best]
        rows = [row for _, _, row in heapq.nsmallest(self.k, ranks)]
        return _pack(values, rows, [msgspec.Raw(values.blobs[row]) for row in rows])

    def read(self, result: bytes, names: Mapping[int, str]) -> list[Ranked]:
        ranked = []
        for worker, origin, seat, blob in _unpack_entries(result):
            scored = _scored(decode(bytes(blob)))
            ranked.append(Ranked(scored.score, scored.item, names[worker], origin, seat))
        return ranked


def _scored(value: object) -> Any:
    """The value as a Scored, which a JSON worker sends as a dict, or None."""
    if isinstance(value, dict) and value.keys() == {"score", "item"}:
        return Scored(**value)
    return value if isinstance(value, Scored) else None


def _pack(values: Values, rows: Sequence[int], items: Iterable[object]) -> bytes:
    columns = [column[rows].tolist() for column in (values.worker, values.origin, values.seat)]
    return msgspec.msgpack.encode(list(zip(*columns, items, strict=True)))
