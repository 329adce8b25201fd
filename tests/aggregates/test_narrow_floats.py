"""A value that was clipped to a job's bounds in float32 or float16 is within them."""

import math

import numpy as np
import pytest

import tallyhouse as th
from tallyhouse.aggregates import coerce
from tallyhouse.values import decode, encode

KINDS = np.float16, np.float32, np.float64


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("bounds", [(-0.1, 0.1), (-0.3, 0.3), (0.7, math.pi), (1 / 3, 1e30), (-1e300, 0.9)])
def test_what_was_clipped_is_taken_and_the_next_number_is_not(kind, bounds):
    lo, hi = bounds
    for bound, way in (lo, -np.inf), (hi, np.inf):
        if abs(bound) < 1000:
            for number, fault in (kind(bound), None), (np.nextafter(kind(bound), kind(way)), "out_of_range"):
                for aggregate in th.Stats(lo, hi), th.Histogram([lo, hi]):
                    assert aggregate.check(encode(number)) == fault
                    assert coerce({"a": aggregate}).check(encode({"a": number})) == fault
                vector = np.full(3, number)
                for value in vector, vector.tolist(), th.Weighted(vector, 2):
                    assert th.VectorMean(3, lo, hi).check(encode(value)) == fault


def test_a_wider_number_gains_nothing_from_a_narrow_types_rounding():
    for aggregate, number in [
        (th.Stats(lo=1e-9), 0.0),
        (th.Stats(hi=0.9999), 1.0),
        (th.Stats(hi=0.49999), 0.5),
        (th.Stats(hi=10005), 10008.0),
        (th.Stats(hi=0.1), 0.100000001),
    ]:
        assert aggregate.check(encode(number)) == "out_of_range"
    widened = np.full(3, np.float32(0.1), np.float64)
    assert th.VectorMean(3, hi=0.1).check(encode(widened)) == "out_of_range"
    assert th.VectorMean(3, hi=0.9999).check(encode(np.ones(3, np.int8))) == "out_of_range"
    assert th.VectorMean(3, hi=0.9999).check(encode(np.ones(3, np.float16))) is None


def test_a_rounded_edge_counts_in_its_bin():
    words = np.float32([-0.1, 0.1, 0.1]).astype(float).tobytes()
    assert decode(th.Histogram([-0.1, 0, 0.1]).combine_few(bytes([1] * 3), words, [])) == [1, 2]
