import json

import pyarrow
import pyarrow.parquet

from tallyhouse.cli.inputs import read_inputs
from tests.known.symptom import known, shows

INDEX = "__index_level_0__"


def keys_of(path, columns, index):
    table = pyarrow.table(columns, metadata={"pandas": json.dumps({"index_columns": [index]})})
    pyarrow.parquet.write_table(table, path)
    return {each.key for each in read_inputs(path)}


@known("pandas stores a shuffled index as a column, and files that were graded before have it in their keys")
def test_a_shuffled_frame_keeps_its_keys(tmp_path):
    in_order = {"kind": "range", "name": None, "start": 0, "stop": 3, "step": 1}
    before = keys_of(tmp_path / "a.parquet", {"text": list("abc")}, in_order)
    after = keys_of(tmp_path / "a.parquet", {"text": list("bca"), INDEX: [1, 2, 0]}, INDEX)
    shows(before.isdisjoint(after))
    assert before == after
