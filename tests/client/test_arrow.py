"""Values come out of Parquet as they were sent, in Arrow, pandas and DuckDB."""

import json
import math

import duckdb
import numpy as np
import pandas
import pyarrow.parquet
import pytest

import tallyhouse as th
from tallyhouse import values
from tallyhouse.client.arrow import Columns

NESTED = 0
for _ in range(60):
    NESTED = [NESTED]

TYPED = [
    [1, None, -(2**53)],
    [2**63 - 1, None, -(2**100)],
    [0.1, 2, math.inf, None],
    [True, None],
    ["", "é\0", None],
    [b"\xff\0", b"", None],
    [[1, None], [], None],
    [{"score": 1, "why": {"text": ["a"]}}, None, {"why": {"text": []}, "score": None}],
    [None],
]
AS_JSON = [
    [1, "1", True, b"1", None, math.nan, [1.0]],
    [10**40, 1],
    [2**53 + 1, 0.5],
    [{"a": 1}, {"a": 1, "b": None}, {}],
    [{"a": 1, "A": 2}],
    [{"a\0b": 1, "a\0c": 2}],
    [{"$bytes": "x"}, th.Scored(1.0, "x")],
    [np.ones(2, "f4"), np.ones(2, "i8")],
]


def read_back(tmp_path, cells):
    """By each reader."""
    path = tmp_path / "table.parquet"
    (columns := Columns(["value"])).add(zip(cells))
    pyarrow.parquet.write_table(columns.table(), path)
    series = pandas.read_parquet(path)["value"]
    in_sql = duckdb.execute("select value from read_parquet(?)", [str(path)]).fetchall()
    return pyarrow.parquet.read_table(path)["value"].to_pylist(), [row[0] for row in in_sql], series


@pytest.mark.parametrize("cells", TYPED, ids=str)
def test_values_of_one_kind_have_its_type(tmp_path, cells):
    in_arrow, in_sql, series = read_back(tmp_path, cells)
    assert in_arrow == in_sql == cells
    assert series.isna().tolist() == [cell is None for cell in cells]
    if not isinstance(cells[0], list | dict):
        assert series.dropna().tolist() == [cell for cell in cells if cell is not None]


@pytest.mark.parametrize("cells", AS_JSON, ids=range(len(AS_JSON)))
def test_any_others_are_json(tmp_path, cells):
    in_arrow, in_sql, series = read_back(tmp_path, cells)
    assert in_arrow == in_sql and series.dropna().tolist() == [text for text in in_sql if text]
    assert values.encode([text and values.from_json(json.loads(text)) for text in in_sql]) == values.encode(
        cells
    )


def test_nan_is_not_null(tmp_path):
    for nan, null in read_back(tmp_path, [math.nan, None])[:2]:
        assert math.isnan(nan) and null is None


def test_only_the_mixed_part_of_a_value_is_json(tmp_path):
    in_arrow, in_sql, _ = read_back(tmp_path, [{"n": 1, "why": "x"}, {"n": 2, "why": 3}])
    assert in_arrow == in_sql == [{"n": 1, "why": '"x"'}, {"n": 2, "why": "3"}]


@pytest.mark.parametrize("dtype", ["f2", "f4", "u8", "?"])
def test_arrays_are_lists(tmp_path, dtype):
    array = np.arange(6).reshape(2, 3).astype(dtype)
    in_arrow, in_sql, _ = read_back(tmp_path, [array, None, array[:1]])
    assert in_arrow == in_sql == [array.tolist(), None, array[:1].tolist()]


def test_a_deep_value_can_be_read(tmp_path):
    [value], in_sql, _ = read_back(tmp_path, [NESTED])
    assert in_sql == [value] and str(value).replace("'", "") == str(NESTED)


def test_sql_is_given_no_name_that_it_would_take_for_another(tmp_path):
    cells = [{"usd": 1, "tokens": 5}, {"USD": 2}]
    (columns := Columns(["spend"])).add(zip(cells))
    pyarrow.parquet.write_table(columns.table(), path := tmp_path / "table.parquet")
    query = "select sum(spend.usd::int), sum(spend_tokens) from read_parquet(?)"
    assert duckdb.execute(query, [str(path)]).fetchall() == [(1, 5)]
    assert columns.table().column_names == ["spend", "spend_tokens"]
