"""Aggregates that keep whole values, each with its worker: Collect and TopK."""

import bisect
import hashlib
import heapq
import math
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import force_setattr

from tallyhouse.aggregates._encoded import normal_form
from tallyhouse.aggregates.base import Base, Fetch, Footprint, HeadStart, Values, judge_number, whole
from tallyhouse.aggregates.encoded import batches, end_to_end, json_of, list_head, pair, scalar
from tallyhouse.values import BLOB, EXT_SCORED, FLOAT, decode

MAX_K = 1000

_SCORED_KEYS = "score", "item"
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

    def load(self, value: Any, fetch: Fetch) -> Any:
        items = fetch([each.item for each in value])
        return [msgspec.structs.replace(each, item=item) for each, item in zip(value, items, strict=True)]

    def as_json(self, result: bytes, names: Mapping[int, str]) -> bytes:
        return msgspec.json.encode(self._items(result, names, json_of))

    def _items(self, result: bytes, names: Mapping[int, str], convert: Callable[[bytes], Any]) -> list[Any]:
        raise NotImplementedError


class Collect(_Keeper, frozen=True, tag="collect"):
    """Every value, by origin and then seat."""

    @property
    def bounds(self) -> tuple[float, float]:
        return -math.inf, math.inf

    @property
    def footprint(self) -> Footprint:
        return Footprint(8, entries=1)

    def _judge(self, blob: bytes) -> None:
        return None

    def pieces(self, values: Values, missing: int) -> Iterator[bytes]:
        yield list_head(len(values.kind))
        blobs = iter(values.blobs)
        by_row = [next(blobs) if kind == BLOB else b"" for kind in values.kind.tolist()]
        for rows in batches(by_row):
            kinds, words = values.kind[rows].tolist(), values.word[rows]
            floats, ints = words.view(np.float64).tolist(), words.view(np.int64).tolist()
            items = [
                msgspec.Raw(blob) if kind == BLOB else as_float if kind == FLOAT else as_int
                for kind, blob, as_float, as_int in zip(kinds, by_row[rows], floats, ints, strict=True)
            ]
            yield _entries(values, rows, items)

    def read(self, result: bytes, names: Mapping[int, str]) -> list[Collected]:
        return self._items(result, names, decode)

    def _items(self, result: bytes, names: Mapping[int, str], convert: Callable[[bytes], Any]) -> list[Any]:
        return [
            Collected(convert(bytes(blob)), names[worker], origin, seat)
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

    def _judge(self, blob: bytes) -> str | None:
        halves = pair(blob, EXT_SCORED, _SCORED_KEYS)
        return "wrong_type" if halves is None else judge_number(scalar(halves[0]))

    @property
    def _expectation(self) -> str:
        return (
            f"it must be Scored(score, item) with a finite score, in at most {self.max_value_bytes:,} bytes"
        )

    def pieces(self, values: Values, missing: int) -> Iterator[bytes]:
        return self._pieces(values, _tie_breaker)

    def head_start(self) -> HeadStart:
        return _Ties(self)

    def _pieces(self, values: Values, tie_breaker_of: Callable[[bytes], bytes]) -> Iterator[bytes]:
        scores: list[Any] = []
        for rows in batches(values.blobs):
            scores += [_score_and_item(blob)[0] for blob in values.blobs[rows]]
            yield b""
        cutoff = sorted(scores)[-self.k :][0]
        contenders = [row for row, score in enumerate(scores) if score >= cutoff]
        holders = Counter(scores[row] for row in contenders)
        best: list[tuple[Any, bytes, int]] = []  # in order, the best first
        for some in batches([values.blobs[row] for row in contenders]):
            for row in contenders[some]:
                is_tied = holders[scores[row]] > 1
                tie_breaker = tie_breaker_of(values.blobs[row]) if is_tied else b""
                bisect.insort(best, (-scores[row], tie_breaker, row))
                del best[self.k :]
            yield b""
        kept = [row for _, _, row in best]
        yield list_head(len(kept))
        yield _entries(values, kept, [msgspec.Raw(values.blobs[row]) for row in kept])

    def read(self, result: bytes, names: Mapping[int, str]) -> list[Ranked]:
        return self._items(result, names, decode)

    def _items(self, result: bytes, names: Mapping[int, str], convert: Callable[[bytes], Any]) -> list[Any]:
        ranked = []
        for worker, origin, seat, blob in _unpack_entries(result):
            score, item = _score_and_item(bytes(blob))
            ranked.append(Ranked(score, convert(item), names[worker], origin, seat))
        return ranked


class _Ties(HeadStart):
    """Works out the tie breakers of the values that may yet be kept."""

    helps = True
    _aggregate: TopK

    def __init__(self, aggregate: TopK) -> None:
        super().__init__(aggregate)
        self._best: list[Any] = []  # a heap of the `k` highest scores
        self._untied: dict[Any, bytes] = {}  # a value with each of those, until another has it too
        self._tie_breakers: dict[bytes, bytes] = {}  # by their values' hashes

    def add(self, blobs: list[bytes]) -> Iterator[bytes]:
        for rows in batches(blobs):
            for blob in blobs[rows]:
                score = _score_and_item(blob)[0]
                if len(self._best) < self._aggregate.k:
                    heapq.heappush(self._best, score)
                elif score < self._best[0]:
                    continue
                elif (beaten := heapq.heapreplace(self._best, score)) < self._best[0]:
                    del self._untied[beaten]
                if score not in self._untied:
                    self._untied[score] = blob
                    continue
                if first := self._untied[score]:
                    self._untied[score] = b""
                    self._tie_breaker(first)
                    yield b""
                self._tie_breaker(blob)
            yield b""

    def pieces(self, values: Values, missing: int) -> Iterator[bytes]:
        return self._aggregate._pieces(values, self._tie_breaker)

    def _tie_breaker(self, blob: bytes) -> bytes:
        name = hashlib.sha256(blob).digest()
        if name not in self._tie_breakers:
            self._tie_breakers[name] = _tie_breaker(blob)
        return self._tie_breakers[name]


def _tie_breaker(blob: bytes) -> bytes:
    return normal_form(_score_and_item(blob)[1])


def _score_and_item(blob: bytes) -> tuple[Any, bytes]:
    halves = pair(blob, EXT_SCORED, _SCORED_KEYS)
    if halves is None:
        raise ValueError("a value of a TopK has no score")
    return scalar(halves[0]), halves[1]


def _entries(values: Values, rows: slice | list[int], items: Sequence[object]) -> bytes:
    columns = [column[rows].tolist() for column in (values.worker, values.origin, values.seat)]
    return end_to_end(list(zip(*columns, items, strict=True)))
