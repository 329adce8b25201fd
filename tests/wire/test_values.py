import contextlib
import dataclasses
import datetime
import enum
import json
import math
import struct

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra import numpy as arrays
from msgspec.msgpack import Ext

from tallyhouse.values import (
    BLOB,
    FLOAT,
    INT,
    Scored,
    Weighted,
    canonical,
    decode,
    encode,
    from_json,
    split,
    to_json,
)

seeded = settings(derandomize=True, deadline=None, max_examples=150)
numbers = st.floats(allow_nan=False) | st.integers() | st.integers(-(2**300), 2**300)
tensors = arrays.arrays(
    st.sampled_from(["?", "i1", ">i4", "u8", "f2", "f4", ">f8"]),
    arrays.array_shapes(min_dims=0, min_side=0, max_side=3),
    elements={"allow_nan": False},
)
values = st.recursive(
    st.none() | st.booleans() | numbers | st.text() | st.binary() | tensors,
    lambda inner: (
        st.lists(inner, max_size=3)
        | st.dictionaries(st.text() | st.sampled_from(["$bytes", "$dict"]), inner, max_size=3)
        | st.builds(Scored, numbers, inner)
        | st.builds(Weighted, tensors, numbers)
    ),
    max_leaves=8,
)
pack = msgspec.msgpack.encode


@seeded
@given(values)
def test_a_value_survives_bytes_and_strict_json(value):
    data = encode(value)
    text = json.dumps(to_json(decode(data)), allow_nan=False)
    assert encode(from_json(json.loads(text))) == data


@seeded
@given(values, st.integers(0, 1000), st.integers(0, 255))
def test_damaged_bytes_decode_or_raise_value_error(value, offset, byte):
    data = bytearray(encode(value))
    data[offset % len(data)] = byte
    assert isinstance(canonical(bytes(data)), bytes)
    with contextlib.suppress(ValueError):
        encode(decode(bytes(data)))


def test_types_come_back():
    plain = {"a": [1, 2.0, True, None, "é", b"\0", -(2**70)], "s": Scored(1, "x")}
    assert repr(decode(encode(plain))) == repr(plain)
    array = decode(encode(np.arange(6, dtype=np.float32).reshape(2, 3).T))
    assert (array.dtype, array.tolist(), array.flags.writeable) == ("float32", [[0, 3], [1, 4], [2, 5]], True)
    assert math.isnan(from_json(to_json(math.nan)))


def rekeyed(value, order):
    """The value with the keys of each dict put in that order."""
    if isinstance(value, dict):
        return {key: rekeyed(value[key], order) for key in order(value)}
    if isinstance(value, Scored):
        return Scored(value.score, rekeyed(value.item, order))
    return [rekeyed(item, order) for item in value] if isinstance(value, list) else value


@seeded
@given(values)
def test_any_order_of_keys_has_the_sorted_encoding_as_its_canonical_form(value):
    in_order = encode(rekeyed(value, sorted))
    assert canonical(encode(value)) == canonical(encode(rekeyed(value, reversed))) == in_order
    assert canonical(in_order) == in_order


def test_keys_keep_their_order_at_any_depth():
    value = {"z": [{"b": 1, "a": 2}], "\U0001f600": Scored(1, {"y": 1, "x": 2}), "\uffff": 0}
    assert repr(from_json(to_json(decode(encode(value))))) == repr(value)
    assert list(decode(canonical(encode(value)))) == ["z", "\uffff", "\U0001f600"]


def test_equal_inputs_encode_equally():
    grade = enum.Enum("Grade", {"PASS": "pass"}, type=str).PASS
    assert encode({"b": (np.int8(1), np.float32(0.5)), "a": grade}) == encode({"b": [1, 0.5], "a": "pass"})


def test_split():
    assert split(np.float32(1.5)) == split(1.5) == (FLOAT, struct.pack("<d", 1.5), None)
    assert split(np.int16(-2)) == split(-2) == (INT, struct.pack("<q", -2), None)
    for value in (True, np.True_, 2**63, np.uint64(2**63), "6", None):
        assert split(value) == (BLOB, bytes(8), encode(value))


circle = []
circle.append(circle)
point = dataclasses.make_dataclass("Point", ["x"])({1})
unencodable = [object(), {1}, {1: 2}, "\ud800", 2**5000, circle, point, datetime.date.min, np.array([None])]


@pytest.mark.parametrize("value", unencodable, ids=lambda value: type(value).__name__)
def test_unencodable(value):
    with pytest.raises(TypeError, match="cannot encode"):
        encode(value)


@pytest.mark.parametrize(
    "data",
    [
        b"",
        b"\x01\x01",
        b"\xa1\xff",
        b"\x91" * 100 + b"\x01",
        b"\x91" * 100_000,
        b"\xdd\xff\xff\xff\xff",
        b"\x81\x80\x01",
        pack({1: 2}),
        pack(datetime.datetime(2020, 1, 1, tzinfo=datetime.UTC)),
        pack(Ext(9, b"")),
        pack(Ext(2, bytes(513))),
        pack(Ext(1, pack(["object", [1], bytes(8)]))),
        pack(Ext(1, pack(["int8", [-1], bytes(8)]))),
        pack(Ext(1, pack(["int8", [2**63, 2], bytes(8)]))),
    ],
    ids=lambda data: data[:8].hex(),
)
def test_malformed(data):
    with pytest.raises(ValueError, match="malformed"):
        decode(data)
    assert canonical(data) == data


@pytest.mark.parametrize(
    "data",
    [
        {"$bytes": "!"},
        {"$scored": 1},
        {"$array": {"dtype": "int8", "shape": [1], "data": [300]}},
        {"$array": {"dtype": "int8", "shape": [1], "data": [1.5]}},
        {"$array": {"dtype": "float32", "shape": [2], "data": [1.5]}},
    ],
)
def test_malformed_json(data):
    with pytest.raises(ValueError, match="malformed"):
        from_json(data)
