"""Spark stores times as INT96."""

import pyarrow
import pyarrow.parquet

from tallyhouse.cli.inputs import read_inputs


def test_one_before_1970_costs_its_column_no_nanoseconds(tmp_path):
    table = pyarrow.table({"at": pyarrow.array([-7, None, 7], pyarrow.timestamp("ns"))})
    pyarrow.parquet.write_table(table, tmp_path / "a.parquet", use_deprecated_int96_timestamps=True)
    times = [each.value["at"] for each in read_inputs(tmp_path / "a.parquet")]
    assert times == ["1969-12-31T23:59:59.999999993", None, "1970-01-01T00:00:00.000000007"]
