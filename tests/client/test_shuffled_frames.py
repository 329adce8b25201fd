"""The numbers that pandas stores for a shuffled frame's rows cost no second grade."""

import json

import pyarrow
import pyarrow.parquet
import pytest

import tallyhouse as th
from tallyhouse.cli.inputs import read_inputs
from tests.client.test_questions import tallyhouse

INDEX = "__index_level_0__"
IN_ORDER = {"kind": "range", "name": None, "start": 0, "stop": 3, "step": 1}


def saved(path, texts, index=None):
    columns = {"text": list(texts)} | ({INDEX: index} if index else {})
    metadata = {"pandas": json.dumps({"index_columns": [INDEX if index else IN_ORDER]})}
    pyarrow.parquet.write_table(pyarrow.table(columns, metadata=metadata), path / "a.parquet")
    return path / "a.parquet"


def inputs_of(path, **options):
    return {each.key: each.value for each in read_inputs(path, **options)}


def test_a_shuffled_frame_keeps_its_keys_and_inputs(tmp_path):
    assert inputs_of(saved(tmp_path, "abc")) == inputs_of(saved(tmp_path, "bca", [1, 2, 0]))


def test_an_index_of_text_or_one_that_the_user_names_is_kept(tmp_path):
    assert list(inputs_of(saved(tmp_path, "a", ["q7"])).values()) == [{"text": "a", INDEX: "q7"}]
    assert inputs_of(saved(tmp_path, "a", [7]), key_field=INDEX) == {"7": {"text": "a", INDEX: 7}}


def test_an_index_of_periods_is_kept_though_it_is_stored_as_whole_numbers(tmp_path):
    period = {"ARROW:extension:name": "pandas.period", "ARROW:extension:metadata": '{"freq": "M"}'}
    schema = pyarrow.schema([("text", "string"), pyarrow.field(INDEX, "int64", metadata=period)])
    pyarrow.parquet.write_table(pyarrow.table([["a"], [600]], schema=schema), tmp_path / "a.parquet")
    assert list(inputs_of(tmp_path / "a.parquet").values()) == [{"text": "a", INDEX: "2020-01"}]


@pytest.mark.parametrize("is_range", [True, False])
def test_an_index_that_is_named_like_a_column_must_equal_it(tmp_path, is_range):
    def read(ids):
        about = {"index_columns": [IN_ORDER | {"name": "id"} if is_range else INDEX]}
        about["columns"] = [] if is_range else [{"name": "id", "field_name": INDEX}]
        columns = {"id": ids} | ({} if is_range else {INDEX: [0, 1, 2]})
        table = pyarrow.table(columns, metadata={"pandas": json.dumps(about)})
        pyarrow.parquet.write_table(table, tmp_path / "a.parquet")
        return list(inputs_of(tmp_path / "a.parquet").values())

    assert read([0, 1, 2]) == [{"id": 0}, {"id": 1}, {"id": 2}]
    with pytest.raises(th.Invalid, match="both named 'id'"):
        read([7, 8, 9])


@pytest.mark.slow
@pytest.mark.parametrize("options", [[], ["--key", "text"]], ids=["hashed", "keyed"])
@pytest.mark.parametrize("was_numbered", [False, True], ids=["in order", "by an earlier release"])
def test_a_graded_frame_is_not_paid_for_again(shared, crew, tmp_path, options, was_numbered):
    crew.hire(lambda task, number: 1, 1)
    job, first = crew.job(th.Sum(), fanout=1, deadline=20), saved(tmp_path, "abc")
    if was_numbered:
        first = tmp_path / "sent.json"
        first.write_text(json.dumps([{"text": text, INDEX: n} for n, text in enumerate("abc")]))
    assert "3 new and 0 reused" in tallyhouse(shared, "submit", job.name, first, *options).stderr
    shuffled = saved(tmp_path, "bdca", [1, 3, 2, 0])
    assert "1 new and 3 reused" in tallyhouse(shared, "submit", job.name, shuffled, *options).stderr
    assert job.info().submitted == 4
