"""The weighted mean of vectors."""

import math
from functools import cached_property
from typing import Any

import numpy as np
from msgspec.structs import force_setattr
from numpy.typing import NDArray

from tallyhouse.aggregates.base import FINITE, LARGEST, Base, Footprint, Values, judge_number, whole
from tallyhouse.values import Weighted, decode, encode

MAX_DIM = 262_000  # as float32, this just fits in a value


class VectorMean(Base, frozen=True, tag="vector_mean"):
    """The mean of vectors of length `dim`, added in float64 by origin and then seat."""

    dim: int

    def __post_init__(self) -> None:
        force_setattr(self, "dim", whole("VectorMean: dim", self.dim, MAX_DIM))

    @property
    def footprint(self) -> Footprint:
        return Footprint(32 + 8 * self.dim)

    def check(self, blob: bytes) -> str | None:
        vector = self._plain(blob)
        if vector is None or len(blob) > self.max_value_bytes:
            return super().check(blob)
        return None if np.isfinite(vector).all() else "not_finite"

    def _plain(self, blob: bytes) -> NDArray[Any] | None:
        """The usual value, an array of floats of the right length, read in place."""
        head, dtype = self._heads.get(len(blob), (None, None))
        return np.frombuffer(blob, dtype, offset=len(head)) if head and blob.startswith(head) else None

    @cached_property
    def _heads(self) -> dict[int, tuple[bytes, np.dtype[Any]]]:
        """What comes before such an array's numbers, by the length of the whole."""
        samples = [(encode(zeros), zeros) for zeros in (np.zeros(self.dim, "<f4"), np.zeros(self.dim, "<f8"))]
        return {len(blob): (blob[: -zeros.nbytes], zeros.dtype) for blob, zeros in samples}

    def _read(self, blob: bytes) -> tuple[Any, Any]:
        vector = self._plain(blob)
        return _parts(decode(blob)) if vector is None else (vector, 1.0)

    def _judge(self, value: object) -> str | None:
        vector, weight = _parts(value)
        if type(vector) is list and {int, float}.issuperset(map(type, vector)):
            try:
                vector = np.array(vector, np.float64)
            except OverflowError:
                return "out_of_range"
        if type(vector) is not np.ndarray or vector.dtype.kind == "b":
            return "wrong_type"
        if vector.shape != (self.dim,):
            return "wrong_shape"
        if np.count_nonzero(np.isfinite(vector)) < self.dim:
            return "not_finite"
        return judge_number(weight, (math.ulp(0.0), LARGEST))

    def combine(self, values: Values, missing: int) -> bytes:
        vectors, given = zip(*map(self._read, values.blobs), strict=True)
        # Scaling the weights by a power of two changes no digit, and keeps their total in range.
        weights = np.array(given, np.float64)
        weights = np.ldexp(weights, 1 - math.frexp(weights.max())[1])
        with np.errstate(all="ignore"):
            mean = self._mean(vectors, weights)
            overflowed = ~np.isfinite(mean)
            if overflowed.any():
                small = np.ldexp(weights, -1 - len(weights).bit_length())
                mean[overflowed] = self._mean(vectors, small).clip(*FINITE)[overflowed]
        return encode(mean)

    def _mean(self, vectors: tuple[Any, ...], weights: NDArray[np.float64]) -> NDArray[np.float64]:
        total, total_weight = np.zeros(self.dim), 0.0
        for vector, weight in zip(vectors, weights.tolist(), strict=True):
            term = np.asarray(vector, np.float64)
            total += term if weight == 1 else term * weight
            total_weight += weight
        return total / total_weight


def _parts(value: Any) -> tuple[Any, Any]:
    """A value's vector and weight. A JSON worker sends a Weighted as a dict."""
    if type(value) is Weighted:
        return value.array, value.weight
    if type(value) is dict and value.keys() == {"array", "weight"}:
        return value["array"], value["weight"]
    return value, 1.0
