"""A result may hold millions of these, so none may be left to Python."""

import msgspec
import numpy as np
import pytest

from tallyhouse.aggregates import _encoded
from tallyhouse.values import Scored, Weighted, decode, encode, to_json


def assert_native(value):
    blob = encode(value)
    assert _encoded.as_json(blob, msgspec.json.encode, None) == msgspec.json.encode(to_json(decode(blob)))


@pytest.mark.parametrize("dtype", ["?", "i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", "f2", "f4", "f8"])
def test_arrays(dtype):
    edges = bytes(8) + b"\xff" * 8 + bytes(7) + b"\x80" + b"\xff" * 7 + b"\x7f"
    items = np.frombuffer(edges + np.random.default_rng(0).bytes(8000), dtype)
    assert_native([items, items[:6].reshape(2, 3), items[:1].reshape(()), items[:0].reshape(3, 0)])


def test_pairs_and_dicts_that_look_like_tags():
    vector = np.array([np.inf, -np.inf, np.nan, 0.1], "f2")
    assert_native([Scored(0.5, {"$scored": Scored(-1, b"x")}), Weighted(vector, 2), {"$dict": {"$array": 1}}])
