"""Holds _encoded.c to encoded_rules.py, on values in each form of MessagePack and on damaged ones."""

import math

import msgspec
import pytest

from tallyhouse import values
from tallyhouse.aggregates import Collect, TopK, _encoded, encoded_rules
from tallyhouse.aggregates.encoded import json_of
from tallyhouse.values import EXT_BIG_INT, MAX_DEPTH, MAX_INT_BYTES, decode, encode, to_json
from tests.aggregates.writer import Writer

PLAN = {"a": None, "b": {"a": None}}


def floats_or_overflow(rules, blob):
    try:
        return rules.floats(blob)
    except OverflowError:
        return "overflow"


def assert_agree(blob):
    assert _encoded.is_value(blob) == encoded_rules.is_value(blob), blob
    if _encoded.is_value(blob):
        assert _encoded.pick(blob, PLAN) == encoded_rules.pick(blob, PLAN), blob
        assert floats_or_overflow(_encoded, blob) == floats_or_overflow(encoded_rules, blob), blob
        assert _encoded.normal_form(blob) == encoded_rules.normal_form(blob), blob
        assert bytes(json_of(blob)) == msgspec.json.encode(to_json(decode(blob))), blob


def test_plain_data_becomes_json_without_any_python():
    texts = ["".join(map(chr, range(256))), "\N{GRINNING FACE}\u2028", ""]
    numbers = [0, -1, -(2**63), 2**64 - 1, -0.0, 1e16, 1e-7, math.nan, -math.nan, math.inf, -math.inf]
    binaries = [bytes(range(256))[:size] for size in (0, 1, 2, 3, 256)]
    value = [texts, numbers, binaries, {"$ref": {}}, {"$float": None, "": [True, False]}, [{"a": 1}] * 1000]
    assert _encoded.as_json(encode(value), msgspec.json.encode, None) == msgspec.json.encode(to_json(value))
    for tag in "$float", "$bytes", "$dict", "$array", "$scored", "$weighted":
        assert_agree(encode([{tag: {tag: 1}}, 2]))


@pytest.mark.parametrize("aggregate", [Collect(), TopK(1)])
def test_a_kept_item_is_not_made_into_objects_on_its_way_to_json(aggregate, monkeypatch):
    result = msgspec.msgpack.encode([[7, 1, 0, {"score": 1, "item": [{"a": b"1"}] * 3}]])
    expected = msgspec.json.encode(to_json(aggregate.read(result, {7: "w"})))
    monkeypatch.setattr(values, "_lift", None)
    assert aggregate.as_json(result, {7: "w"}) == expected


@pytest.mark.parametrize("seed", range(3))
def test_the_c_agrees_with_the_python_on_values_in_any_form(seed):
    writer = Writer(seed, repeats_keys=True)
    for _ in range(400):
        blob = writer.value()
        assert _encoded.is_value(blob), blob
        assert_agree(blob)


@pytest.mark.parametrize("seed", range(3))
def test_the_c_agrees_with_the_python_on_damaged_values(seed):
    writer, sound = Writer(seed, repeats_keys=False), 0
    for _ in range(1000):
        whole = writer.value(depth=1)
        for blob in [writer.damaged(whole) for _ in range(5)]:
            assert_agree(blob)
            sound += _encoded.is_value(blob)
    assert 250 < sound < 4750


@pytest.mark.parametrize("levels", [MAX_DEPTH - 1, MAX_DEPTH, MAX_DEPTH + 1])
def test_they_agree_at_the_limit_of_nesting(levels):
    writer = Writer(levels, repeats_keys=False)
    wrappers = [lambda blob: writer.list([blob]), lambda blob: writer.map([("a", blob)])]
    wrappers.append(lambda blob: writer.pair(b"\x01", blob))
    for blob in [b"\x01", b"\x90", b"\x80", writer.array(), writer.extension(EXT_BIG_INT, b"\x01" * 9)]:
        for _ in range(levels):
            blob = writer.random.choice(wrappers)(blob)
        assert_agree(blob)


def test_they_agree_at_the_limits_of_shapes_integers_and_text():
    writer = Writer(0, repeats_keys=False)
    shapes = [[1] * 64, [1] * 65, [0, 2**59], [0, 2**63 - 1], [0, 2**63], [2**40, 0, 2**40], [0, -1]]
    texts = ["c080", "c280", "e09fbf", "e0a080", "ed9fbf", "eda080", "f08fbfbf", "f48fbfbf", "f4908080", "f8"]
    blobs = [writer.array(shape) for shape in shapes for _ in range(20)]
    blobs += [writer.extension(EXT_BIG_INT, b"\x01" * size) for size in (0, MAX_INT_BYTES, MAX_INT_BYTES + 1)]
    blobs += [writer.extension(code, bytes(4)) for code in (0, 5, 255)]
    blobs += [bytes([0xA0 + len(text) // 2]) + bytes.fromhex(text) for text in texts]
    blobs += [b"", b"\xc1", b"\x81\x01\x01", b"\x81\xc4\x00\x01", b"\xdd\xff\xff\xff\xff", b"\x91" * 100_000]
    for blob in blobs:
        assert_agree(blob)
