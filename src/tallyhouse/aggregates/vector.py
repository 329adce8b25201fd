"""The weighted mean of vectors."""

import math
from collections.abc import Generator, Iterator
from functools import cached_property
from typing import Any

import numpy as np
from msgspec.msgpack import Ext
from msgspec.structs import force_setattr
from numpy.typing import NDArray

from tallyhouse.aggregates._encoded import floats
from tallyhouse.aggregates.base import FINITE, LARGEST, Base, Footprint, Values, judge_number, whole
from tallyhouse.aggregates.encoded import batches, pair, scalar
from tallyhouse.values import EXT_ARRAY, EXT_WEIGHTED, decode, encode

MAX_DIM = 262_000  # as float32, this just fits in a value

_WEIGHTED_KEYS = "array", "weight"
_WEIGHTS = math.ulp(0.0), LARGEST


class VectorMean(Base, frozen=True, tag="vector_mean"):
    """The mean of vectors of length `dim`, added in float64 by origin and then seat."""

    dim: int

    def __post_init__(self) -> None:
        force_setattr(self, "dim", whole("VectorMean: dim", self.dim, MAX_DIM))

    @property
    def footprint(self) -> Footprint:
        return Footprint(32 + 8 * self.dim)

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
            return "wrong_type"
        if vector.shape != (self.dim,):
            return "wrong_shape"
        if np.count_nonzero(np.isfinite(vector)) < self.dim:
            return "not_finite"
        return judge_number(weight, _WEIGHTS)

    @property
    def _expectation(self) -> str:
        return f"it must be a list or array of {self.dim:,} finite numbers, with any weight above zero"

    def pieces(self, values: Values, missing: int) -> Iterator[bytes]:
        parts: list[tuple[bytes, Any]] = []
        for rows in batches(values.blobs):
            parts += map(self._parts, values.blobs[rows])
            yield b""
        vectors = [vector for vector, _ in parts]
        # Scaling the weights by a power of two changes no digit, and keeps their total in range.
        weights = np.array([weight for _, weight in parts], np.float64)
        with np.errstate(under="ignore"):
            weights = np.ldexp(weights, 1 - math.frexp(weights.max())[1])
            small_weights = np.ldexp(weights, -1 - len(weights).bit_length())
        mean = yield from self._mean(vectors, weights)
        overflowed = ~np.isfinite(mean)
        if overflowed.any():
            again = yield from self._mean(vectors, small_weights)
            mean[overflowed] = again.clip(*FINITE)[overflowed]
        yield encode(mean)

    def _mean(
        self, vectors: list[bytes], weights: NDArray[np.float64]
    ) -> Generator[bytes, None, NDArray[np.float64]]:
        total, total_weight = np.zeros(self.dim), 0.0
        for rows in batches(vectors):
            with np.errstate(all="ignore"):  # not across a yield, where it would cover the caller's work
                for blob, weight in zip(vectors[rows], weights[rows].tolist(), strict=True):
                    term = np.asarray(self._vector(blob), np.float64)
                    total += term if weight == 1 else term * weight
                    total_weight += weight
            yield b""
        with np.errstate(all="ignore"):
            return total / total_weight
