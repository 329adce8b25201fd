"""DuckDB wrote these files, with durations as Parquet's INTERVAL."""

from pathlib import Path

import pytest

from tallyhouse.cli.inputs import read_inputs
from tallyhouse.errors import Invalid


def test_a_column_of_them_becomes_text():
    inputs = read_inputs(Path(__file__).with_name("interval.parquet"))
    assert [each.value["took"] for each in inputs] == ["P14M3DT4.5S", None, "PT3600S"]


def test_a_list_of_them_is_refused():
    with pytest.raises(Invalid, match="an interval inside another column"):
        read_inputs(Path(__file__).with_name("intervals.parquet"))
