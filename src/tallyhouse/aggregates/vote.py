"""Plurality voting over strings.

A string's count is an int, or a Fraction once a ballot for it has a weight. So sums are exact in any order.
"""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from fractions import Fraction
from functools import cached_property
from typing import Any

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import force_setattr

from tallyhouse.aggregates.base import ENTRY_BYTES, Base, Footprint, HeadStart, Values, finite, several
from tallyhouse.aggregates.encoded import batches, end_to_end, map_head, scalar
from tallyhouse.aggregates.quoting import Quote
from tallyhouse.aggregates.weights import HEAVIEST, decoded_halves, halves, judge_weight, weight_wanted
from tallyhouse.values import decode, encode, shown, stored_value

MAX_CHOICES = 1024
MAX_CHOICE_BYTES = 256
BALLOTS_REMEMBERED = 32
CHOICES_SHOWN = 10

_unpack_string = msgspec.msgpack.Decoder(str).decode


class VoteResult(msgspec.Struct, frozen=True):
    """`winner` is None on a tie. `decided` says that the missing seats could not have changed it."""

    winner: str | None
    counts: dict[str, int | float]  # with weights, their totals
    decided: bool


class Vote(Base, frozen=True, tag="vote"):
    """The most common string, among `choices` if they are given.

    A `Weighted` one counts as its weight. One over `max_weight`, which is 1 unless it is set, is refused.
    That bounds what a missing seat could add.
    """

    choices: Sequence[str] | None = None
    max_weight: float | UnsetType | None = UNSET

    def __post_init__(self) -> None:
        most = self.max_weight
        if (
            most is not None
            and most is not UNSET
            and not 1 <= (most := finite("Vote: max_weight", most)) <= HEAVIEST
        ):
            raise ValueError(f"Vote: max_weight must be from 1 to {HEAVIEST:,.0f}, not {most!r}")
        force_setattr(self, "max_weight", most or UNSET)
        if self.choices is None:
            return
        given = several("Vote: choices", self.choices, 1, MAX_CHOICES)
        if not all(isinstance(text, str) and len(text.encode()) <= MAX_CHOICE_BYTES for text in given):
            raise ValueError(f"Vote: each choice must be a string of at most {MAX_CHOICE_BYTES} bytes")
        if len(set(given)) < len(given):
            raise ValueError("Vote: a choice is listed twice")
        force_setattr(self, "choices", tuple(map(str.__str__, given)))

    @property
    def votes(self) -> bool:
        return True

    @property
    def max_weights(self) -> list[float]:
        return [self._heaviest]

    @property
    def _heaviest(self) -> float:
        return self.max_weight or 1

    @cached_property
    def footprint(self) -> Footprint:
        if self.choices is None:
            return Footprint(16, entries=1)
        return Footprint(sum(len(ballot) + ENTRY_BYTES for ballot in self._ballots))

    @cached_property
    def _ballots(self) -> frozenset[bytes]:
        return frozenset(map(encode, self.choices or ()))

    @cached_property
    def passed(self) -> set[bytes]:
        return set(self._ballots)

    def check(self, blob: bytes) -> str | None:
        """Without listed choices, the first few ballots are remembered, as most votes will repeat them."""
        fault = super().check(blob)
        if not fault and len(blob) <= MAX_CHOICE_BYTES and len(self.passed) < BALLOTS_REMEMBERED:
            self.passed.add(blob)
        return fault

    def _judge(self, blob: bytes) -> str | None:
        fault = self._judge_string(blob)
        if fault == "wrong_type" and (weighted := halves(blob)):
            return self._judge_string(weighted[0]) or judge_weight(weighted[1], self._heaviest)
        return fault

    def _describe(self, blob: bytes, quote: Quote) -> str:
        if (weighted := halves(blob)) and not self._judge_string(weighted[0]):
            is_only_heavy = not judge_weight(weighted[1])
            cure = ". To allow more, give the job's Vote a higher max_weight" if is_only_heavy else ""
            return f"{quote(blob)}, and {weight_wanted(self._heaviest)}{cure}"
        return super()._describe(blob, quote)

    def _judge_string(self, blob: bytes) -> str | None:
        value = scalar(blob)
        if type(value) is not str:
            return "too_large" if stored_value(blob) else "wrong_type"
        return None if self.choices is None or value in self.choices else "not_a_choice"

    @property
    def _expectation(self) -> str:
        if self.choices is None:
            return "it must be a string"
        more = ", ..." if len(self.choices) > CHOICES_SHOWN else ""
        return f"the choices are {', '.join(map(shown, self.choices[:CHOICES_SHOWN]))}{more}"

    def pieces(self, values: Values, missing: int) -> Iterator[bytes]:
        count = self.head_start()
        yield from count.add(values.blobs)
        yield from count.pieces(values, missing)

    def head_start(self) -> HeadStart:
        return _Count(self)

    def combine_few(self, kinds: bytes, words: bytes, blobs: list[bytes]) -> bytes | None:
        if len(self.choices or ()) > BALLOTS_REMEMBERED:
            return None
        counts = dict.fromkeys(self.choices or (), 0)
        try:
            for text in map(_unpack_string, blobs):
                counts[text] = counts.get(text, 0) + 1
        except msgspec.ValidationError:  # one has a weight
            return None
        return msgspec.msgpack.encode((counts, True), order="sorted")

    def count_votes(self, blobs: list[bytes]) -> list[Counter[str]]:
        counts: Any = Counter()
        for ballot, count in Counter(blobs).items():
            if type(text := scalar(ballot)) is str:
                counts[text] += count
            else:
                text, weight = decoded_halves(decode(ballot))
                counts[text] += count * _as_written(weight)
        return [counts]

    def read(self, result: bytes, names: Mapping[int, str]) -> VoteResult:
        counts, decided = decode(result)
        ranked: dict[str, int | float] = dict(Counter(counts).most_common())
        return VoteResult(next(iter(ranked)) if _lead(counts) else None, ranked, decided)


class _Count(HeadStart):
    helps, needs_blobs = True, False

    def __init__(self, aggregate: Vote) -> None:
        super().__init__(aggregate)
        self._counts = Counter(dict.fromkeys(aggregate.choices or (), 0))

    def add(self, blobs: list[bytes]) -> Iterator[bytes]:
        for rows in batches(blobs):
            self._counts.update(*self._aggregate.count_votes(blobs[rows]))
            yield b""

    def pieces(self, values: Values, missing: int) -> Iterator[bytes]:
        counts, texts = self._counts, sorted(self._counts)
        yield b"\x92" + map_head(len(texts))  # a list of the counts and whether they are decided
        for rows in batches(texts):
            yield end_to_end([part for text in texts[rows] for part in (text, _rounded(counts[text]))])
        yield encode(is_decided(counts, missing, *self._aggregate.max_weights))


def _lead(counts: Mapping[str, int]) -> int:
    first, second, *_ = sorted([*counts.values(), 0, 0], reverse=True)
    return first - second


def is_decided(counts: Mapping[str, int], missing: int, max_weight: float = 1) -> bool:
    """Whether the missing seats could not tie it, even with the heaviest ballots that are allowed."""
    heaviest = 1 if max_weight == 1 else _as_written(max_weight)  # a fraction is far slower
    return missing == 0 or _lead(counts) > missing * heaviest


def _as_written(weight: float) -> Fraction:
    """So that 0.1 and 0.2 tie with 0.3."""
    return Fraction(repr(weight))


def _rounded(count: int | Fraction) -> int | float:
    return count.numerator if count.denominator == 1 else float(count)
