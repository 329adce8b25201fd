import msgspec
import numpy as np
import pytest

import tallyhouse as th
from tallyhouse import values
from tallyhouse.aggregates import Aggregate, Values
from tallyhouse.transfers.spilling import spill_result
from tests.transfers.test_encoding import Shelf

LIKE = {"w": np.zeros((300, 200), "f4"), "count": np.zeros((), "i8"), "none": np.zeros((0, 3), "f2")}
MEAN = th.TensorMean(like=LIKE)


def sent(value, shelf):
    return values.encode(value) if shelf is None else spill_result(values.lower(value), shelf.put)


def mean_of(aggregate, rows, shelves):
    blobs, seats = list(map(sent, rows, shelves)), np.arange(len(rows))
    assert not any(map(aggregate.check, blobs))
    zeros = np.zeros(len(rows), "u8")
    result = aggregate.combine(
        Values(np.full(len(rows), values.BLOB, "u1"), zeros, zeros, seats * 0, seats, blobs), 0
    )
    shelf = next((each for each in shelves if each is not None), Shelf())
    return aggregate.load(aggregate.read(result, {0: "w"}), lambda some: map(shelf.load, some))


def test_the_mean_is_the_same_bytes_wherever_the_contributions_are():
    draw, shelf = np.random.default_rng(1), Shelf()
    rows = [
        th.Weighted(LIKE | {"w": draw.standard_normal((300, 200), "f4"), "count": np.array(n)}, weight)
        for n, weight in [(10, 1), (11, 2.5), (14, 7)]
    ]
    inline, stored, mixed = (
        mean_of(MEAN, rows, where) for where in ([None] * 3, [shelf] * 3, [None, shelf, None])
    )
    assert values.encode(inline) == values.encode(stored) == values.encode(mixed)
    assert {name: (each.dtype, each.shape) for name, each in inline.items()} == {
        name: (each.dtype, each.shape) for name, each in LIKE.items()
    }
    exact = sum(row.array["w"].astype("f8") * row.weight for row in rows) / 10.5
    assert np.allclose(inline["w"], exact, rtol=1e-7, atol=1e-12) and inline["count"] == 13


@pytest.mark.parametrize("dtype", ["f2", "f4", "f8", "i1", "i4", "u1", "?"])
def test_extreme_numbers_and_weights_do_not_overflow(dtype):
    info = np.finfo(dtype) if dtype[0] == "f" else None if dtype == "?" else np.iinfo(dtype)
    ends = {"x": np.array([info.min, info.max] if info else [False, True], dtype)}
    rows = [th.Weighted(ends, weight) for weight in (1e308, 1.7e308, 3e307, 5e-324)]
    mean = mean_of(th.TensorMean(ends), rows, [None] * 4)["x"]
    assert mean.dtype == dtype and np.allclose(
        mean.astype("f8") / 2, ends["x"].astype("f8") / 2, rtol=1e-15, atol=0
    )


@pytest.mark.parametrize("shelf", [None, Shelf()], ids=["inline", "stored"])
@pytest.mark.parametrize(
    ("value", "fault"),
    [
        (LIKE, "wrong_type"),
        (th.Weighted(LIKE["w"], 1), "wrong_type"),
        (th.Weighted(LIKE | {"count": 3}, 1), "wrong_type"),
        (th.Weighted(LIKE | {"more": LIKE["count"]}, 1), "wrong_shape"),
        (th.Weighted({"w": LIKE["w"]}, 1), "wrong_shape"),
        (th.Weighted(LIKE | {"w": LIKE["w"].T}, 1), "wrong_shape"),
        (th.Weighted(LIKE | {"w": LIKE["w"].astype("f8")}, 1), "wrong_shape"),
        (th.Weighted(LIKE | {"w": LIKE["w"] + np.inf}, 1), "not_finite"),
        (th.Weighted(LIKE, 0), "out_of_range"),
        (th.Weighted(LIKE, "1"), "wrong_type"),
    ],
    ids=range(10),
)
def test_a_bad_contribution_is_refused(value, fault, shelf):
    assert MEAN.check(data := sent(value, shelf)) == fault
    assert "Weighted(tensors, weight)" in MEAN.describe_refused(data)


def test_a_definition_holds_no_numbers_and_is_the_same_when_decoded():
    data = msgspec.json.encode(MEAN)
    again = msgspec.json.decode(data, type=Aggregate)
    assert len(data) < 200 and again == MEAN and again.digest == MEAN.digest
    for like in (
        {},
        [1],
        {"a": [1.0]},
        {1: LIKE["w"]},
        {"a": np.zeros(1, complex)},
        {"a": ("float32", [2**30])},
    ):
        with pytest.raises(ValueError, match="TensorMean"):
            th.TensorMean(like)
