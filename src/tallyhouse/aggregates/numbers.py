"""Aggregates of numbers: Sum, Stats and Histogram."""

import itertools
import math
from collections.abc import Iterator, Mapping, Sequence

import msgspec
import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.structs import force_setattr
from numpy.typing import NDArray

from tallyhouse.aggregates import weighted_numbers
from tallyhouse.aggregates.base import (
    FINITE,
    LARGEST,
    Base,
    Footprint,
    HeadStart,
    Values,
    checked_trim,
    finite,
    several,
    trimmed,
)
from tallyhouse.aggregates.encoded import batches, list_head
from tallyhouse.aggregates.exact import rounded, squares_as_ratio, sum_as_ratio, sum_floats
from tallyhouse.aggregates.quoting import Quote
from tallyhouse.aggregates.weights import decoded_halves, halves, judge_weight, weight_wanted
from tallyhouse.values import FLOAT, INT, decode, encode

MAX_QUANTILES = 101
MAX_EDGES = 4097

_NO_FLOATS = np.empty(0)


class StatsResult(msgspec.Struct, frozen=True):
    """`std` is that of a population. `quantiles` maps each requested level to its value."""

    count: int
    mean: float
    std: float
    min: float
    max: float
    quantiles: dict[float, float]


class HistogramResult(msgspec.Struct, frozen=True):
    """`counts[i]` values lie from `edges[i]` up to `edges[i + 1]`."""

    counts: list[int]
    edges: list[float]


class _Numeric(Base, frozen=True):
    def pieces(self, values: Values, missing: int) -> Iterator[bytes]:
        numbers = self.head_start()
        yield from numbers.add(values.blobs)
        yield from numbers.pieces(values, missing)

    def head_start(self) -> HeadStart:
        return _Numbers(self)

    def combine_few(self, kinds: bytes, words: bytes, blobs: list[bytes]) -> bytes | None:
        return None if blobs else self._summarize(*_unboxed(kinds, words))

    def _summarize(self, floats: NDArray[np.float64], ints: list[int]) -> bytes:
        raise NotImplementedError

    def _summarize_weighted(self, ordered: NDArray[np.float64], weights: NDArray[np.float64]) -> bytes:
        """Only `Stats` takes weights. These are not all equal."""
        raise NotImplementedError


class _Numbers(HeadStart):
    helps, needs_blobs = True, False
    _aggregate: _Numeric

    def __init__(self, aggregate: _Numeric) -> None:
        super().__init__(aggregate)
        self._floats: list[NDArray[np.float64]] = []
        self._ints: list[int] = []
        self._weighted: list[NDArray[np.float64]] = []  # rows of a number and its weight

    def add(self, blobs: list[bytes]) -> Iterator[bytes]:
        for rows in batches(blobs):
            some = blobs[rows]
            numbers = decode(b"".join([list_head(len(some)), *some]))
            self._floats.append(np.array([number for number in numbers if type(number) is float]))
            self._ints += [number for number in numbers if type(number) is int]
            if others := [decoded_halves(each) for each in numbers if type(each) not in (int, float)]:
                self._weighted.append(np.array(others, np.float64))
            yield b""

    def pieces(self, values: Values, missing: int) -> Iterator[bytes]:
        floats, ints = _unboxed(values.kind.tobytes(), np.ascontiguousarray(values.word).data.cast("B"))
        floats = np.concatenate([floats, *self._floats]) if self._floats else floats
        ints = ints + self._ints
        if not self._weighted:
            yield self._aggregate._summarize(floats, ints)
            return
        plain = _ordered(floats, ints)
        numbers, weights = np.concatenate([np.column_stack((plain, np.ones(len(plain)))), *self._weighted]).T
        if weights.min() == weights.max():
            yield self._aggregate._summarize(numbers, [])
            return
        order = np.lexsort((weights, numbers))
        yield b""
        yield self._aggregate._summarize_weighted(numbers[order] + 0.0, weights[order])


class Sum(_Numeric, frozen=True, tag="sum"):
    """The sum: exact if every value is an integer, and otherwise rounded once."""

    @property
    def bounds(self) -> tuple[float, float]:
        return FINITE

    @property
    def footprint(self) -> Footprint:
        return Footprint(256)

    def combine_few(self, kinds: bytes, words: bytes, blobs: list[bytes]) -> bytes | None:
        if kinds.count(INT) == len(kinds) and abs(total := sum(memoryview(words).cast("q"))) < 1 << 63:
            return msgspec.msgpack.encode(total)
        return super().combine_few(kinds, words, blobs)

    def _summarize(self, floats: NDArray[np.float64], ints: list[int]) -> bytes:
        return encode(rounded(sum_floats(floats) + sum(ints)) if len(floats) else sum(ints))


class Stats(_Numeric, frozen=True, tag="stats"):
    """Count, mean, standard deviation, extremes and quantiles of numbers from `lo` to `hi`.

    The mean and the deviation leave out the lowest and the highest `trim` of them. A `Weighted` number counts
    by its weight in those two, and in the quantiles.
    """

    lo: float | None = None
    hi: float | None = None
    quantiles: Sequence[float] = (0.5, 0.9, 0.99)
    trim: float | UnsetType | None = UNSET

    def __post_init__(self) -> None:
        force_setattr(self, "trim", checked_trim("Stats: trim", self.trim))
        for name in ("lo", "hi"):
            if getattr(self, name) is not None:
                force_setattr(self, name, finite(f"Stats: {name}", getattr(self, name)))
        if self.bounds[0] > self.bounds[1]:
            raise ValueError(f"Stats: lo ({self.lo}) is above hi ({self.hi})")
        given = several("Stats: quantiles", self.quantiles, 0, MAX_QUANTILES)
        force_setattr(self, "quantiles", tuple(finite("Stats: a quantile", level) for level in given))
        if not all(0 <= level <= 1 for level in self.quantiles):
            raise ValueError("Stats: quantiles must be from 0 to 1, such as 0.5 for the median")

    @property
    def bounds(self) -> tuple[float, float]:
        return (-LARGEST if self.lo is None else self.lo, LARGEST if self.hi is None else self.hi)

    @property
    def footprint(self) -> Footprint:
        return Footprint(64 + 9 * len(self.quantiles))

    def _summarize(self, floats: NDArray[np.float64], ints: list[int]) -> bytes:
        ordered = _ordered(floats, ints)
        cut = trimmed(self.trim, len(ordered))
        kept = ordered[cut : len(ordered) - cut]
        summary = [len(ordered), *_mean_and_deviation(kept), ordered.item(0), ordered.item(-1)]
        return encode(summary + [_quantile(ordered, level) for level in self.quantiles])

    def _summarize_weighted(self, ordered: NDArray[np.float64], weights: NDArray[np.float64]) -> bytes:
        cut = trimmed(self.trim, len(ordered))
        kept = slice(cut, len(ordered) - cut)
        middle = weighted_numbers.mean_and_deviation(ordered[kept], weights[kept])
        quantiles = weighted_numbers.quantiles(ordered, weights, self.quantiles)
        return encode([len(ordered), *middle, ordered.item(0), ordered.item(-1), *quantiles])

    def _judge(self, blob: bytes) -> str | None:
        fault = super()._judge(blob)
        if fault == "wrong_type" and (weighted := halves(blob)):
            return super()._judge(weighted[0]) or judge_weight(weighted[1])
        return fault

    def _describe(self, blob: bytes, quote: Quote) -> str:
        if (weighted := halves(blob)) and not super()._judge(weighted[0]):
            return f"{quote(blob)}, and {weight_wanted()}"
        return super()._describe(blob, quote)

    def read(self, result: bytes, names: Mapping[int, str]) -> StatsResult:
        count, mean, std, least, most, *quantiles = decode(result)
        return StatsResult(count, mean, std, least, most, dict(zip(self.quantiles, quantiles, strict=True)))


class StandardError(Stats, frozen=True):
    """That of a `Stats`' mean, for `StdErr`. No job has it as its aggregate.

    It is Yuen's: each trimmed value counts as the nearest that is kept. With no trim, that is the usual one.
    With weights, the number of values is their effective number.
    """

    def _summarize(self, floats: NDArray[np.float64], ints: list[int]) -> bytes:
        ordered = _ordered(floats, ints)
        cut = trimmed(self.trim, len(ordered))
        if (kept := len(ordered) - 2 * cut) < 2:
            return encode(math.inf)
        winsorized = np.clip(ordered, ordered[cut], ordered[-1 - cut])
        _, deviation = _mean_and_deviation(winsorized)
        return encode(deviation / math.sqrt(kept * (kept - 1) / len(ordered)))

    def _summarize_weighted(self, ordered: NDArray[np.float64], weights: NDArray[np.float64]) -> bytes:
        cut = trimmed(self.trim, len(ordered))
        kept = weighted_numbers.effective_count(weights[cut : len(ordered) - cut])
        if kept <= 1:
            return encode(math.inf)
        winsorized = np.clip(ordered, ordered[cut], ordered[-1 - cut])
        _, deviation = weighted_numbers.mean_and_deviation(winsorized, weights)
        kept_share = sum_floats(weights[cut : len(ordered) - cut]) / sum_floats(weights)
        return encode(deviation / math.sqrt(kept - 1) / math.sqrt(max(float(kept_share), math.ulp(0.0))))


class Histogram(_Numeric, frozen=True, tag="histogram"):
    """Counts between rising edges. A bin holds its left edge, and the last its right edge too."""

    edges: Sequence[float]

    def __post_init__(self) -> None:
        given = several("Histogram: edges", self.edges, 2, MAX_EDGES)
        force_setattr(self, "edges", tuple(finite("Histogram: an edge", edge) for edge in given))
        if any(left >= right for left, right in itertools.pairwise(self.edges)):
            raise ValueError("Histogram: each edge must be above the one before")

    @property
    def bounds(self) -> tuple[float, float]:
        return self.edges[0], self.edges[-1]

    @property
    def footprint(self) -> Footprint:
        return Footprint(5 * len(self.edges))

    def _summarize(self, floats: NDArray[np.float64], ints: list[int]) -> bytes:
        ordered = _ordered(floats, ints).clip(*self.bounds)  # a rounded edge counts as that edge
        return encode(np.diff(np.searchsorted(ordered, self.edges[:-1]), append=len(ordered)).tolist())

    def read(self, result: bytes, names: Mapping[int, str]) -> HistogramResult:
        return HistogramResult(decode(result), list(self.edges))


def _unboxed(kinds: bytes, words: bytes | memoryview) -> tuple[NDArray[np.float64], list[int]]:
    """The numbers that came without a blob."""
    if kinds.count(INT) == len(kinds):
        return _NO_FLOATS, memoryview(words).cast("q").tolist()
    floats = np.frombuffer(words, np.float64)
    if kinds.count(FLOAT) == len(kinds):
        return floats, []
    kind = np.frombuffer(kinds, np.uint8)
    return floats[kind == FLOAT], floats.view(np.int64)[kind == INT].tolist()


def _ordered(floats: NDArray[np.float64], ints: list[int]) -> NDArray[np.float64]:
    """Every value as a float, rising, and with no -0.0, whose place a sort leaves open."""
    ordered = np.append(floats, np.array(ints, np.float64)) if ints else floats.copy()
    ordered.sort()
    if len(ordered) and ordered.item(0) <= 0:
        ordered += 0.0
    return ordered


def _mean_and_deviation(ordered: NDArray[np.float64]) -> tuple[float, float]:
    """The deviation is a population's, worked out at a scale where no square can overflow.

    Each `x` with an `x_under` is an exact ratio of integers, which one division rounds once.
    """
    mean, mean_under = sum_as_ratio(ordered)
    mean_under *= len(ordered)
    peak = max(-ordered.item(0), ordered.item(-1))
    scale = math.ldexp(1.0, math.frexp(peak)[1] - 1)
    over, under = scale.as_integer_ratio()
    scaled, scaled_under = mean * under, mean_under * over
    centre = scaled / scaled_under
    over, under = centre.as_integer_ratio()
    slip, slip_under = scaled * under - over * scaled_under, scaled_under * under
    square, square_under = squares_as_ratio(ordered, scale, centre)
    square_under *= len(ordered)
    variance = (square * slip_under**2 - slip**2 * square_under) / (square_under * slip_under**2)
    return mean / mean_under, min(math.sqrt(max(variance, 0.0)) * scale, peak + 0.0)


def _quantile(ordered: NDArray[np.float64], level: float) -> float:
    index, share = divmod((len(ordered) - 1) * level, 1.0)
    below: float = ordered.item(int(index))
    if not share:
        return below
    above: float = ordered.item(int(index) + 1)
    if math.isinf(above - below):
        return below * (1 - share) + above * share
    return min(below + (above - below) * share, above)
