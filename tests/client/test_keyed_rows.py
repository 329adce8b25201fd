"""`key=` makes pairs of rows, and refuses any row whose key is missing or repeated."""

import msgspec
import numpy as np
import pandas
import pyarrow
import pytest

from tallyhouse.client.keyed_rows import keyed
from tallyhouse.client.window import item_of
from tallyhouse.errors import Invalid

ROWS = [{"id": 7, "text": "a", "weight": 0.5}, {"id": 8, "text": "b", "weight": 1.5}]


@pytest.mark.parametrize(
    "make",
    [list, iter, pandas.DataFrame, pyarrow.Table.from_pylist, lambda rows: frame(rows).set_index("id")],
)
def test_each_row_is_its_own_input(make):
    pairs = list(keyed(make(ROWS), "id"))
    assert pairs == [(7, ROWS[0]), (8, ROWS[1])] and type(pairs[0][1]["id"]) is int


@pytest.mark.parametrize("index", [["id", "text"], ["text"]])
def test_no_named_level_of_an_index_is_left_out(index):
    assert list(keyed(frame(ROWS).set_index(index), "id")) == [(7, ROWS[0]), (8, ROWS[1])]


def frame(rows):
    return pandas.DataFrame(rows)


@pytest.mark.parametrize(
    ("rows", "key", "error"),
    [
        ([*ROWS, {"text": "c"}], "id", r"row 2 has no 'id' to be its key; it has \['text'\]"),
        ([*ROWS, {"id": None}], "id", "row 2 has no key"),
        ([*ROWS, {"id": "7"}], "id", "rows 0 and 2 have the same 'id'"),
        ([*ROWS, {"id": ""}], "id", "the 'id' of row 2 cannot be its key"),
        ([*ROWS, ("k", 1)], "id", "row 2 is"),
        (frame([*ROWS, {"text": "c"}]), "id", "turns to floats"),
        (frame([{"id": "a"}, {"id": None}]), "id", "row 1 has no key"),
        (pandas.DataFrame([[1, 2]], columns=["id", "id"]), "id", "two columns are named 'id'"),
        (frame(ROWS), None, "name the column"),
        (ROWS[0], "id", "not a dict"),
        (ROWS, len, "key must name a column"),
    ],
)
def test_rows_at_hand_are_refused_before_any_is_sent(rows, key, error):
    with pytest.raises(Invalid, match=error):
        keyed(rows, key)


def test_an_iterator_is_read_only_as_its_pairs_are():
    rows = iter([*ROWS, ROWS[0], {"id": 9}])
    pairs = keyed(rows, "id")
    assert [next(pairs)[0], next(pairs)[0]] == [7, 8]
    with pytest.raises(Invalid, match="rows 0 and 2"):
        next(pairs)
    assert list(rows) == [{"id": 9}]


def test_keys_from_numpy_can_be_sent():
    rows = [{"id": key} for key in (*np.unique(["a"]), *np.arange(1))]
    sent = msgspec.msgpack.encode([item_of(pair).key for pair in keyed(rows, "id")])
    assert msgspec.msgpack.decode(sent) == ["a", "0"]
