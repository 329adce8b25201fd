"""Files that are joined, cut, or hold more than records are refused, and their sound neighbours are read."""

import gzip
import io
import json
import zipfile

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest

from tallyhouse.cli.inputs import read_inputs
from tallyhouse.errors import Invalid
from tests.client.test_whole_files import CHAT, QUESTIONS, TEXTS, lines, parquet, table

ROWS = "".join(f"q{n},What is {n} plus one?,It is {n + 1}.\n" for n in range(250))
SHEET = "id,question,answer\n" + ROWS
PROMPTS = "".join(f"What is {n} plus one?\n" for n in range(250))
QUOTING = table([("id", "text"), *((n, f'She wrote "{n}" and left.') for n in range(9))], "\t")


@pytest.fixture
def read(tmp_path):
    def read(name, content, **options):
        (tmp_path / name).write_bytes(content.encode() if isinstance(content, str) else content)
        return [each.value for each in read_inputs(tmp_path / name, **options)]

    return read


def zipped(rows):
    file = io.BytesIO()
    with zipfile.ZipFile(file, "w") as archive:
        archive.writestr("part.jsonl", lines(rows))
    return file.getvalue()


def described(cells, extension, about):
    metadata = {"ARROW:extension:name": extension, "ARROW:extension:metadata": json.dumps(about)}
    schema = pyarrow.schema([pyarrow.field("x", pyarrow.array(cells).type, metadata=metadata)])
    return parquet(pyarrow.table([cells], schema=schema))


TENSORS = pyarrow.FixedShapeTensorArray.from_numpy_ndarray(np.arange(6).reshape(1, 2, 3))
REFUSED = [
    ("a.csv", SHEET + "\ufeff" + SHEET, "line 252: the header .* is repeated"),
    ("a.csv", SHEET + '\ufeff"id","question","answer"\n' + ROWS, "line 252: the header"),
    ("a.csv", SHEET + "ID,Answer,Question\n" + ROWS, "line 252: the header"),
    ("a.csv", SHEET + "id,prompt,reply\n" + ROWS, "line 252: .* header of another table"),
    ("a.csv", SHEET + "\ufeffNr,Frage,Antwort\n" + ROWS, "line 252: .* byte-order mark"),
    ("a.csv.gz", gzip.compress(f"question\n{PROMPTS}".encode()) * 2, "line 252: the header"),
    ("a.csv", SHEET[:4096].rpartition(",")[0].ljust(8000, "\0"), "zero bytes in place of text"),
    ("a.csv", SHEET[:-3] + "\0\0\0", "line 251: it has zero bytes"),
    ("a.csv", ",score,id\n,mean,count\nid,,\n1,1.5,2\n2,3.5,2\n", "line 2, .* second row of the header"),
    ("a.csv", ",essay,score\n,first,mean\nid,,\n1,It rained.,2\n2,It did not.,2\n", "line 2, "),
    ("a.csv", "id,essay,score\n,first,mean\n1,It rained.,2\n2,It did not.,2\n", "line 2, "),
    ("a.csv", "id,question,score\n-,-,points\n1,Why not?,2\n2,How so?,\n", "line 2, .* units"),
    ("a.csv", "id,question,score\n,,-\n1,Why not?,2\n2,How so?,3\n", "line 2, .* units"),
    ("a.md", "| id | essay |\n|---|:-:|\n| 1 | It rained. |\n| 2 | It did not. |\n", "line 2: .* Markdown"),
    ("a.csv", "prompt\nName a fruit.\nDear Sir,\n", "line 3: the ',' after 'Dear Sir'.*--delimiter tab"),
    ("a.csv", "id,prompt\n1,Name a fruit.\n2,Dear Sir,\n", "line 3: the ',' after 'Dear Sir'"),
    ("a.tsv", QUOTING[:-8], "line 10: a quoted cell is not closed"),
    ("a.tsv", 'id\ttext\n1\tPlain.\n2\t"She wro', "line 3: a quoted cell is not closed"),
    ("a.zip", zipped(QUESTIONS[:6]) + zipped(QUESTIONS[6:]), "cannot be joined"),
    ("a.zip", zipped(QUESTIONS[:6]) + zipped(QUESTIONS[6:])[:-40], "cannot be joined"),
    ("a.parquet", parquet({"n": [1, 2]}) + parquet({"n": [3, 4]}), "cannot be joined"),
    ("a.parquet", parquet({"n": [1, 2]})[:-20] + parquet({"n": [3, 4]}), "cannot be joined"),
    ("a.parquet", described([200], "pandas.period", {"freq": "Q-DEC"}), "periods of Q-DEC"),
    ("a.parquet", parquet({"x": pyarrow.StructArray.from_arrays([TENSORS], ["t"])}), "tensor inside it"),
    ("a.json", json.dumps({text: n for n, text in enumerate(TEXTS[:3])}), r"--records \. "),
    ("a.json", json.dumps({"Who wrote it?": "Nobody", "How many are there?": 3}), r"--records \. "),
    ("a.json", json.dumps(dict.fromkeys("bcdefghijklm", 4)), r"--records \. "),
    ("a.json", json.dumps({f"{pet}_essay": "Good." for pet in ("cats", "dogs", "hens")}), r"--records \. "),
]


@pytest.mark.parametrize(("name", "content", "told"), REFUSED, ids=range(len(REFUSED)))
def test_what_is_not_only_whole_records_is_refused_with_the_cause(read, name, content, told):
    with pytest.raises(Invalid, match=told):
        read(name, content)


def test_a_rule_in_one_cell_is_text_once_the_header_is_stated(read):
    text = "text\n---\nIt rained all day.\nIt did not rain.\n"
    with pytest.raises(Invalid, match="give --header"):
        read("a.csv", text)
    assert read("a.csv", text, header=True)[0] == {"text": "---"}
    with pytest.raises(Invalid, match="Markdown"):
        read("a.csv", "id,text\n---,---\n1,It rained all day.\n", header=True)


def test_many_lines_of_arrays_are_records_though_the_file_is_named_json(read):
    pairs = [[f"What is {n} plus one?", n + 1] for n in range(100)]
    assert read("a.json", "".join(json.dumps(pair) + "\n" for pair in pairs)) == pairs


def test_naming_a_column_does_not_let_units_through(read):
    with pytest.raises(Invalid, match="units"):
        read("a.csv", "question,mass\n,kg\nWhy?,1\nHow?,2\n", input_field="question")


@pytest.mark.parametrize("indent", [None, 1])
@pytest.mark.parametrize("name", ["a.json", "stdin"])
@pytest.mark.parametrize(("wrap", "path"), [(list, "."), (lambda part: {"name": "a", "data": part}, "data")])
def test_joined_json_files_are_refused_with_the_option_that_reads_them(read, indent, name, wrap, path):
    text = "".join(json.dumps(wrap(part), indent=indent) + "\n" for part in (QUESTIONS[:6], QUESTIONS[6:]))
    with pytest.raises(Invalid, match=f"--records {path} "):
        read(name, text)
    assert read(name, text, records_field=path) == QUESTIONS


@pytest.mark.parametrize(
    "records",
    [
        [CHAT, CHAT],
        [{"messages": CHAT * 3}] * 2,
        [{"question": "Why?", "passages": QUESTIONS}] * 2,
        [{"tokens": TEXTS}] * 2,
    ],
)
def test_json_lines_under_another_name_are_still_records(read, records):
    assert read("a.json", lines(records)) == read("stdin", lines(records)) == records


@pytest.mark.parametrize(
    ("content", "options", "texts"),
    [
        ("text\nWhy?\nHow?\n\x1a", {}, ["Why?", "How?"]),
        ("id,text\n1,a\0b\n2,c\n", {}, ["a\0b", "c"]),
        ("id,text\n1,Name a fruit,\n2,Name a bird,\n", {}, ["Name a fruit", "Name a bird"]),
        ("text,\nName a fruit,\nName a bird,\n", {}, ["Name a fruit", "Name a bird"]),
        ("text\nName a fruit.\nDear Sir,\n", {"delimiter": "\t"}, ["Name a fruit.", "Dear Sir,"]),
        ("text,score\nWhy?,absent\nHow?,1\nWho?,2\n", {}, ["Why?", "How?", "Who?"]),
        ("text,score\n,NA\n2,1\n3,2\n", {}, ["", "2", "3"]),
        ("type,text\ntext,Hello\nimage,Cat\ntext,Bye\n", {}, ["Hello", "Cat", "Bye"]),
        ("ID,Text\nq1,First\n", {"key_field": "id"}, ["First"]),
        ("Text,text\nFirst,second\n", {}, ["second"]),
    ],
    ids=range(10),
)
def test_a_sound_table_that_looks_like_one_of_those_is_read(read, content, options, texts):
    assert read("a.csv", content, input_field="text", **options) == texts


def test_parquet_gives_what_only_its_metadata_says(read):
    index = {"kind": "range", "name": "id", "start": 101, "stop": 105, "step": 2}
    frame = pyarrow.table({"text": ["a", "b"]}, metadata={"pandas": json.dumps({"index_columns": [index]})})
    assert read("a.parquet", parquet(frame)) == [{"text": "a", "id": 101}, {"text": "b", "id": 103}]
    months = described([600, None], "pandas.period", {"freq": "M"})
    assert read("a.parquet", months, input_field="x") == ["2020-01", None]
    for tensors in parquet({"x": TENSORS}), described([[*range(6)]], "ray.data.arrow_tensor_v2", [2, 3]):
        assert read("a.parquet", tensors) == [{"x": [[0, 1, 2], [3, 4, 5]]}]
    turned = pyarrow.fixed_shape_tensor(pyarrow.int64(), [2, 3], permutation=[1, 0]).wrap_array(
        TENSORS.storage
    )
    assert read("a.parquet", parquet({"x": turned}), input_field="x") == turned.to_numpy_ndarray().tolist()


def test_a_parquet_file_may_hold_another_in_a_cell(read):
    inner = parquet({"n": [1]})
    outer = parquet({"x": [b" " * 9000 + inner]}, compression="none", write_statistics=False)
    assert read("a.parquet", outer, input_field="x")[0].endswith(inner)


def test_a_stated_header_lets_a_record_have_its_names_in_another_order(read):
    pairs = "left,right\ncat,dog\nup,down\nright,left\n"
    assert read("a.csv", pairs, header=True)[-1] == {"left": "right", "right": "left"}
    assert len(read("a.csv", "A,B,C\n" + "B,A,C\nC,B,A\n" * 50, header=True)) == 100
    with pytest.raises(Invalid, match="give --header"):
        read("a.csv", pairs)
    for joined in pairs + "left,right\n", SHEET + "id,answer,question\n" + ROWS:
        with pytest.raises(Invalid, match=r"is repeated. Remove it$"):
            read("a.csv", joined, header=True)
