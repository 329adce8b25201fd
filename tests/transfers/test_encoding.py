"""Blobs inside values, and which parts of a large value leave for the store."""

import json
import math
import pickle

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.msgpack import Ext

import tallyhouse as th
from tallyhouse import limits, values
from tallyhouse.aggregates import _encoded, coerce, encoded_rules
from tallyhouse.aggregates.encoded import json_of
from tallyhouse.blobs import EXT_BLOB, REFERENCE_BYTES, Blob, Stub
from tallyhouse.model.question import INPUT_SUMMARY, hashes_of_input
from tallyhouse.transfers.blobs import with_blobs_as
from tallyhouse.transfers.spilling import spill_input, spill_result
from tallyhouse.wire import objects
from tests.transfers.rig import MB, noise, reference_to


class Shelf(dict):
    """A store."""

    def put(self, pieces):
        data = b"".join(pieces)
        self[reference := reference_to(data, len(self).to_bytes(16))] = data
        return reference

    def load(self, value):
        def fetch(blob):
            data = self[blob.stub.reference]
            return data if blob.stub.summary is None else self.load(values.decode(data))

        return with_blobs_as(fetch, value)


def test_a_blob_knows_its_reference_and_survives_json_and_pickle():
    blob = Blob(Stub(reference_to(b"abc"), b"summary", reference_to(b"part")))
    assert REFERENCE_BYTES == objects.REFERENCE_BYTES
    assert (blob.size, blob.stub.sha256) == objects.Reference.unpack(blob.stub.reference)[2:]
    data = values.encode({"a": [blob], "b": {"$blob": 1}})
    assert objects.references_in(data) == [reference_to(b"abc"), reference_to(b"part")]
    assert values.encode(values.from_json(json.loads(bytes(json_of(data))))) == data
    assert json.loads(bytes(json_of(data))) == values.to_json(values.decode(data))
    with pytest.raises(th.Invalid, match="no way to its cluster"):
        pickle.loads(pickle.dumps(blob)).read()


@given(st.binary(max_size=3), st.integers(0, 210))
def test_c_and_python_agree_on_what_is_a_blob(after, size):
    data = msgspec.msgpack.encode([Ext(EXT_BLOB, (reference_to(b"") + after + bytes(range(200)))[:size])])
    assert _encoded.is_value(data) == encoded_rules.is_value(data)
    if _encoded.is_value(data):
        assert _encoded.normal_form(data) == encoded_rules.normal_form(data)


def test_an_input_is_the_same_wherever_its_bytes_are():
    def hashed(data, id):
        return hashes_of_input(values.encode({"repo": Blob(Stub(reference_to(data, id * 16)))}))

    assert hashed(b"x", b"1") == hashed(b"x", b"2") != hashed(b"y", b"1")
    one, other = ({"log": bytes(2 * MB), "n": math.nan}, {"n": -math.nan, "log": bytes(2 * MB)})
    whole = hashes_of_input(values.encode(one))
    assert whole == hashes_of_input(values.encode(other))
    assert (
        hashes_of_input(spill_input(values.encode(one), reference_to(b""), INPUT_SUMMARY + whole[0])) == whole
    )


@pytest.mark.parametrize("size", [65_500, 65_535, 65_536, 65_537, 300_000])
def test_large_parts_are_encoded_to_the_same_bytes_without_being_copied(size):
    data, array = noise(size, size), np.arange(size, dtype="u1")
    pack = msgspec.msgpack.encode
    plain_array = Ext(1, pack(["uint8", [size], array.tobytes()]))
    value = {"a": data, "b": [th.Weighted(array, 2), th.Scored(1, data)], "c": array[::-1][::-1]}
    plain = {"a": data, "b": [Ext(4, pack([plain_array, 2])), Ext(3, pack([1, data]))], "c": plain_array}
    assert values.encode(value) == pack(plain)
    copied = sum(len(piece) for piece in values.pieces_of(values.lower(value)) if type(piece) is bytes)
    assert size <= values.LARGE_BYTES or copied < 200


LOG = bytes(2 * MB)
VECTOR = np.ones(200_000, "f4")


@pytest.mark.parametrize(
    ("aggregate", "value", "count"),
    [
        (th.Collect(), LOG, 1),
        (th.Collect(), ["step" * 100] * 5000, 1),
        (th.Collect(), {f"k{n}": bytes(20_000) for n in range(100)}, 1),
        (th.TopK(1000), th.Scored(0.5, {"log": LOG}), 1),
        (th.TopK(1000), {"score": 0.5, "item": "x" * 2 * MB}, 1),
        (
            {"n": th.Stats(), "in": {"v": th.Vote(), "log": th.Collect()}},
            {"n": 1, "in": {"v": "a", "log": LOG}},
            1,
        ),
        ({"v": th.VectorMean(200_000), "log": th.Collect()}, {"v": VECTOR, "log": bytes(400_000)}, 1),
        ({"a": th.Collect(), "b": th.Collect()}, {"a": LOG, "b": LOG.decode()}, 2),
        (
            {"m": th.TensorMean({"a": VECTOR, "b": VECTOR})},
            {"m": th.Weighted({"a": VECTOR, "b": VECTOR}, 3)},
            1,
        ),
    ],
    ids=range(9),
)
def test_what_is_left_of_a_large_result_is_what_its_aggregate_needs(aggregate, value, count):
    shelf = Shelf()
    left = spill_result(values.lower(value), shelf.put)
    assert len(left) <= limits.VALUE_BYTES and coerce(aggregate).check(left) is None
    assert len(shelf) == count
    assert values.encode(shelf.load(values.decode(left))) == values.encode(value)


def test_a_stub_names_the_blobs_inside_its_value():
    inner, shelf = Blob(Stub(reference_to(b"inner", b"i" * 16))), Shelf()
    left = spill_result(values.lower([LOG, inner, inner]), shelf.put)
    assert objects.references_in(left) == [*shelf, inner.stub.reference]


def test_a_stub_does_not_name_data_that_looks_like_a_blob():
    inner, shelf = Blob(Stub(reference_to(b"inner"))), Shelf()
    value = [values.encode(Blob(Stub(reference_to(b"data")))), th.Scored(1, [LOG, inner])]
    assert objects.references_in(spill_result(values.lower(value), shelf.put)) == [
        *shelf,
        inner.stub.reference,
    ]
    left = spill_input(values.encode(value), whole := reference_to(b"whole"), b"")
    assert objects.references_in(left) == [whole, inner.stub.reference]


def test_a_large_inputs_hash_sees_every_part_and_never_changes():
    def hashed(**changes):
        parts = {"text": "é" * MB, "bytes": LOG, "array": np.array([[1, math.nan]], "f4"), "n": 2**70}
        parts |= {"pair": th.Scored(1, {"b": 1, "a": [math.nan]}), "blob": Blob(Stub(reference_to(b"x")))}
        return hashes_of_input(values.encode(parts | changes))[0].hex()

    assert hashed() == "b1497158c1c076379463590deb8e2913"
    assert hashed() == hashed(
        array=np.array([[1, -math.nan]], "f4"),
        pair=th.Scored(1, {"a": [-math.nan], "b": 1}),
        blob=Blob(Stub(reference_to(b"x", b"another object's"))),
    )
    others = [
        hashed(text=("é" * MB).encode()),
        hashed(bytes=LOG + b"\0"),
        hashed(array=np.array([1, math.nan], "f4")),
        hashed(array=np.array([[2, math.nan]], "f4")),
        hashed(n=2**71),
        hashed(pair=th.Weighted(1, {"b": 1, "a": [math.nan]})),
        hashed(blob=Blob(Stub(reference_to(b"y")))),
    ]
    assert len({hashed(), *others}) == 8
