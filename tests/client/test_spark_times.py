"""Spark stores times as INT96."""

import datetime
import json

import pyarrow
import pyarrow.parquet

from tallyhouse.cli.inputs import read_inputs


def test_one_before_1970_costs_its_column_no_nanoseconds(tmp_path):
    table = pyarrow.table({"at": pyarrow.array([-7, None, 7], pyarrow.timestamp("ns"))})
    pyarrow.parquet.write_table(table, tmp_path / "a.parquet", use_deprecated_int96_timestamps=True)
    times = [each.value["at"] for each in read_inputs(tmp_path / "a.parquet")]
    assert times == ["1969-12-31T23:59:59.999999993", None, "1970-01-01T00:00:00.000000007"]


def test_nor_does_one_in_a_list_a_struct_or_a_map(tmp_path):
    time, text = pyarrow.timestamp("ns"), "1969-12-31T23:59:59.999999993"
    columns = {
        "list": pyarrow.array([[-7, None]], pyarrow.list_(time)),
        "struct": pyarrow.array(
            [{"at": [-7], "n": 1}], pyarrow.struct({"at": pyarrow.list_(time), "n": "int8"})
        ),
        "map": pyarrow.array([[("at", -7)]], pyarrow.map_(pyarrow.string(), time)),
        "far": [[datetime.datetime(9999, 12, 31)]],
    }
    assert value_of(pyarrow.table(columns), tmp_path) == {
        "list": [text, None],
        "struct": {"at": [text], "n": 1},
        "map": [("at", text)],
        "far": ["9999-12-31T00:00:00"],
    }


def test_such_a_file_keeps_its_frames_index(tmp_path):
    index = {"kind": "range", "name": "id", "start": 5, "stop": 6, "step": 1}
    columns = {"at": [datetime.datetime(2020, 1, 2)]}
    table = pyarrow.table(columns, metadata={"pandas": json.dumps({"index_columns": [index]})})
    assert value_of(table, tmp_path) == {"at": "2020-01-02T00:00:00", "id": 5}


def value_of(table, folder):
    pyarrow.parquet.write_table(table, folder / "a.parquet", use_deprecated_int96_timestamps=True)
    return read_inputs(folder / "a.parquet")[0].value
