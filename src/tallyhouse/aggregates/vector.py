"""The weighted mean of vectors."""

import math
from collections.abc import Generator, Iterator
from functools import cached_property
from typing import Any

import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.msgpack import Ext
from msgspec.structs import force_setattr
from numpy.typing import NDArray

from tallyhouse.aggregates._encoded import floats
from tallyhouse.aggregates.base import (
    FINITE,
    LARGEST,
    Base,
    Footprint,
    Values,
    checked_trim,
    finite,
    judge_number,
    rounded_bounds,
    trimmed,
    whole,
    within,
)
from tallyhouse.aggregates.encoded import batches, pair, scalar
from tallyhouse.values import EXT_ARRAY, EXT_WEIGHTED, decode, encode, stored_value

MAX_DIM = 262_000  # as float32, this just fits in a value

_SORTED_AT_ONCE = 32_768  # numbers
_WEIGHTED_KEYS = "array", "weight"
WEIGHTS = math.ulp(0.0), LARGEST


class VectorMean(Base, frozen=True, tag="vector_mean"):
    """The mean of vectors of length `dim`, added in float64 by origin and then seat.

    A vector with a number outside `lo` to `hi` is refused. Each coordinate's mean leaves out the lowest and
    the highest `trim` of its numbers.
    """

    dim: int
    lo: float | UnsetType | None = UNSET
    hi: float | UnsetType | None = UNSET
    trim: float | UnsetType | None = UNSET

    def __post_init__(self) -> None:
        force_setattr(self, "dim", whole("VectorMean: dim", self.dim, MAX_DIM))
        force_setattr(self, "trim", checked_trim("VectorMean: trim", self.trim))
        for name in ("lo", "hi"):
            given = getattr(self, name)
            is_given = given is not None and given is not UNSET
            force_setattr(self, name, finite(f"VectorMean: {name}", given) if is_given else UNSET)
        if self._range[0] > self._range[1]:
            raise ValueError(f"VectorMean: lo ({self.lo}) is above hi ({self.hi})")

    @cached_property
    def _range(self) -> tuple[float, float]:
        lo, hi = self.lo, self.hi
        return lo if isinstance(lo, float) else -LARGEST, hi if isinstance(hi, float) else LARGEST

    @property
    def footprint(self) -> Footprint:
        return Footprint(32 + 8 * self.dim)

    @property
    def likely_value_bytes(self) -> int:
        return 8 * self.dim

    def _plain(self, blob: bytes) -> NDArray[Any] | None:
        """The usual value, an array of floats of the right length, read in place."""
        head, dtype = self._heads.get(len(blob), (None, None))
        return np.frombuffer(blob, dtype, offset=len(head)) if head and blob.startswith(head) else None

    @cached_property
    def _heads(self) -> dict[int, tuple[bytes, np.dtype[Any]]]:
        """What comes before such an array's numbers, by the length of the whole."""
        samples = [(encode(zeros), zeros) for zeros in (np.zeros(self.dim, "<f4"), np.zeros(self.dim, "<f8"))]
        return {len(blob): (blob[: -zeros.nbytes], zeros.dtype) for blob, zeros in samples}

    def _parts(self, blob: bytes) -> tuple[bytes, Any]:
        """A value's vector, still encoded, and its weight."""
        halves = None if self._plain(blob) is not None else pair(blob, EXT_WEIGHTED, _WEIGHTED_KEYS)
        return (blob, 1.0) if halves is None else (halves[0], scalar(halves[1]))

    def _vector(self, blob: bytes) -> NDArray[Any] | None:
        """An array or a list of numbers, or None for any other value. It may raise OverflowError."""
        if (plain := self._plain(blob)) is not None:
            return plain
        if (numbers := floats(blob)) is not None:
            return np.frombuffer(numbers)
        packed = scalar(blob)
        return decode(blob) if isinstance(packed, Ext) and packed.code == EXT_ARRAY else None

    def _judge(self, blob: bytes) -> str | None:
        encoded, weight = self._parts(blob)
        try:
            vector = self._vector(encoded)
        except OverflowError:
            return "out_of_range"
        if vector is None or vector.dtype.kind == "b":
            return "too_large" if stored_value(encoded) else "wrong_type"
        if vector.shape != (self.dim,):
            return "wrong_shape"
        if np.count_nonzero(np.isfinite(vector)) < self.dim:
            return "not_finite"
        if self._range != FINITE and not self._is_within(vector, encoded):
            return "out_of_range"
        return judge_number(weight, WEIGHTS)

    def _is_within(self, vector: NDArray[Any], encoded: bytes) -> bool:
        """An array is compared in its own type, and a list's numbers as any that come alone."""
        lo, hi = self._range
        if lo <= float(vector.min()) and float(vector.max()) <= hi:
            return True
        if not isinstance(scalar(encoded), Ext):
            outside = vector[(vector < lo) | (vector > hi)]
            return bool(np.isin(outside, self._rounded_range).all())
        if vector.dtype.kind != "f":
            return False
        with np.errstate(over="ignore", under="ignore"):
            return bool(vector.dtype.type(lo) <= vector.min() and vector.max() <= vector.dtype.type(hi))

    @cached_property
    def _rounded_range(self) -> tuple[float, ...]:
        return rounded_bounds(*self._range)

    @property
    def _expectation(self) -> str:
        numbers = f"{self.dim:,} finite numbers{within(*self._range)}"
        return f"it must be a list or array of {numbers}, with any weight above zero"

    def pieces(self, values: Values, missing: int) -> Iterator[bytes]:
        parts: list[tuple[bytes, Any]] = []
        for rows in batches(values.blobs):
            parts += map(self._parts, values.blobs[rows])
            yield b""
        vectors = [vector for vector, _ in parts]
        weights = np.array([weight for _, weight in parts], np.float64)
        if cut := trimmed(self.trim, len(parts)):
            yield from self._trimmed_pieces(vectors, weights, cut)
            return
        # Scaling the weights by a power of two changes no digit, and keeps their total in range.
        with np.errstate(under="ignore"):
            weights = np.ldexp(weights, 1 - math.frexp(weights.max())[1])
            small_weights = np.ldexp(weights, -1 - len(weights).bit_length())
        mean = yield from self._mean(vectors, weights)
        if not np.isfinite(mean).all():
            again, overflowed = (yield from self._mean(vectors, small_weights)), ~np.isfinite(mean)
            mean[overflowed] = again.clip(*FINITE)[overflowed]
        yield encode(mean)

    def _trimmed_pieces(
        self, vectors: list[bytes], weights: NDArray[np.float64], cut: int
    ) -> Iterator[bytes]:
        blocks = []
        for rows in batches(vectors):
            blocks.append(np.array([self._vector(blob) for blob in vectors[rows]]))
            yield b""
        mean, step = np.empty(self.dim), max(1, _SORTED_AT_ONCE // len(vectors))
        for first in range(0, self.dim, step):
            some = slice(first, first + step)
            columns = np.concatenate([block[:, some] for block in blocks], dtype=np.float64)
            mean[some] = _trimmed_means(columns, weights, cut)
            yield b""
        yield encode(mean)

    def _mean(
        self, vectors: list[bytes], weights: NDArray[np.float64]
    ) -> Generator[bytes, None, NDArray[np.float64]]:
        total, total_weight = np.zeros(self.dim), 0.0
        for rows in batches(vectors):
            with np.errstate(all="ignore"):  # not across a yield, where it would cover the caller's work
                for blob, weight in zip(vectors[rows], weights[rows].tolist(), strict=True):
                    term = np.asarray(self._vector(blob))  # widened as it is added, with no whole copy
                    total += term if weight == 1 else np.multiply(term, weight, dtype=np.float64)
                    total_weight += weight
            yield b""
        with np.errstate(all="ignore"):
            return np.divide(total, total_weight, out=total)


def _trimmed_means(
    columns: NDArray[np.float64], weights: NDArray[np.float64], cut: int
) -> NDArray[np.float64]:
    """Each column's kept numbers are added in rising order. Of equal ones, the earlier row is the lower."""
    order = np.argsort(columns, axis=0, kind="stable")[cut:-cut]
    kept, weights = np.take_along_axis(columns, order, axis=0), weights[order]

    def means(exponent: int) -> NDArray[np.float64]:
        scaled = np.ldexp(weights, exponent - np.frexp(weights.max(axis=0))[1])
        found: NDArray[np.float64] = (kept * scaled).cumsum(axis=0)[-1] / scaled.cumsum(axis=0)[-1]
        return found

    with np.errstate(all="ignore"):
        mean = means(1)
        if not np.isfinite(mean).all():
            mean = np.where(np.isfinite(mean), mean, means(-len(kept).bit_length()).clip(*FINITE))
    return mean
