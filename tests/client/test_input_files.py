"""Input files as people save them give the same inputs as clean ones, or an error that names the cause."""

import bz2
import csv
import datetime
import decimal
import gzip
import io
import json
import lzma
import sys
import zipfile

import pyarrow
import pyarrow.parquet
import pytest
import zstandard
from hypothesis import given
from hypothesis import strategies as st

from tallyhouse.cli.inputs import read_inputs
from tallyhouse.cli.tables import Dialect, Hints, table_records
from tallyhouse.config.profile import load_profile
from tallyhouse.errors import Invalid

# From 3.13, Python points at a trailing comma, and not past it.
AT_THE_COMMA = "line 3, column " + ("9: .*found ',}" if sys.version_info >= (3, 13) else "10: .*found '}")
ROWS = [{"text": 'Café, "noir"\r\nsecond\rthird\n', "id": "007"}, {"text": " plain ", "id": "8"}]
CELL = '"Café, ""noir""\r\nsecond\rthird\n"'
CSV = f"text,id\n{CELL},007\n plain ,8\n"
JSONL = "".join(json.dumps(row) + "\n" for row in ROWS)


def parquet(rows):
    file = io.BytesIO()
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows), file)
    return file.getvalue()


def zipped(**files):
    file = io.BytesIO()
    with zipfile.ZipFile(file, "w", zipfile.ZIP_DEFLATED) as archive:
        for name, text in files.items():
            archive.writestr(name.replace("_", "."), text)
    return file.getvalue()


@pytest.fixture
def inputs(tmp_path):
    def inputs(name, content, **options):
        (tmp_path / name).write_bytes(content.encode() if isinstance(content, str) else content)
        return read_inputs(tmp_path / name, **options)

    return inputs


@pytest.fixture
def read(inputs):
    return lambda *file, **options: [each.value for each in inputs(*file, **options)]


FORMS = [
    ("a.csv", CSV, {}),
    ("a.CSV", "\n" + CSV + "\n,\n", {}),
    ("a.csv", CSV.rstrip("\n"), {}),
    ("a.csv", f"text,id\r\n{CELL},007\r\n plain ,8\r\n".encode("utf-8-sig"), {}),
    ("a.csv", f"text,id\r{CELL},007\r plain ,8\r", {}),
    ("a.csv", CSV.encode("utf-16"), {}),
    ("a.csv", CSV.encode("cp1252"), {"encoding": "cp1252"}),
    ("a.csv", f" text , id ,,\n{CELL},007,,\n,,,\n plain ,8\n", {}),
    ("a.csv", f"text;id\n{CELL};007\n plain ;8\n", {"delimiter": ";"}),
    ("a.csv", f"text;id\n{CELL};007\n plain ;8\n".encode("utf-8-sig"), {}),
    ("a.csv", f"text|id\n{CELL}|007\n plain |8\n", {}),
    ("a.csv", f"text\tid\r\n{CELL}\t007\r\n plain \t8\r\n".encode("utf-16"), {}),
    ("a.txt", f"text\tid\r\n{CELL}\t007\r\n plain \t8\r\n".encode("utf-16"), {}),
    ("a.tsv", CSV, {}),
    ("stdin", CSV, {}),
    ("a.csv", f"sep=;\ntext;id\n{CELL};007\n plain ;8\n", {}),
    ("a.csv", f"{CELL},007\n plain ,8\n", {"columns": "text,id"}),
    ("a.tsv", f"text\tid\n{CELL}\t007\n plain \t8\n", {}),
    ("a.tsv", f"text\tid\n{CELL}\t007\n plain \t8\n", {"format": "csv"}),
    ("a.txt", CSV, {"format": "csv"}),
    ("a.jsonl", JSONL, {}),
    ("a.jsonl", ("\n" + JSONL).replace("\n", "\r\n").encode("utf-16"), {}),
    ("a.jsonl", JSONL.replace("\n", "\r\n").encode("utf-8-sig"), {}),
    ("a.jsonl", JSONL.rstrip(), {}),
    ("a.json", JSONL, {}),
    ("a.json", json.dumps(ROWS), {}),
    ("a.json", json.dumps(ROWS, indent=2), {}),
    ("stdin", json.dumps(ROWS, indent=2), {}),
    ("stdin", "\n".join(json.dumps(row, indent=2) for row in ROWS), {}),
    ("a.json", json.dumps({"version": 1, "examples": ROWS}), {"records_field": "examples"}),
    ("a.jsonl.gz", gzip.compress(JSONL.encode()), {}),
    ("a.csv.bz2", bz2.compress(CSV.encode()), {}),
    ("a.json.xz", lzma.compress(json.dumps(ROWS).encode()), {}),
    ("a.jsonl.zst", b"".join(map(zstandard.compress, JSONL.encode().splitlines(keepends=True))), {}),
    ("a.zip", zipped(test_csv=CSV), {}),
    ("a.parquet", parquet(ROWS), {}),
]


@pytest.mark.parametrize(("name", "content", "options"), FORMS, ids=[form[0] for form in FORMS])
def test_every_form_gives_the_same_cells_in_the_same_order(read, name, content, options):
    assert repr(read(name, content, **options)) == repr(ROWS)


cells = st.text(st.sampled_from('a ,;|\t"\r\n\\é\u2028\x85'), max_size=5)


@given(
    st.lists(st.tuples(cells, cells), min_size=1, max_size=4),
    st.sampled_from(",;\t|"),
    st.sampled_from(["b", "b, c", "b;c", "b|c"]),
    st.sampled_from(",\t"),
)
def test_whatever_wrote_a_table_its_cells_are_read_unchanged_or_refused(rows, written_with, name, named_for):
    rows = [("x" + first, second) for first, second in rows]
    file = io.StringIO(newline="")
    csv.writer(file, delimiter=written_with).writerows([("a", name), *rows])
    wanted = [{"a": first, name: second} for first, second in rows]
    told = table_records(file.getvalue(), Dialect(written_with, quotes=True, header=True), Hints())
    assert [record.value for record in told] == wanted
    try:
        untold = table_records(file.getvalue(), Dialect(header=True), Hints(named_for))
    except Invalid:
        return
    assert untold == told


@pytest.mark.parametrize(
    ("name", "content", "options", "wanted"),
    [
        (
            "a.tsv",
            "id\tlast, first, middle\n1\tDoe, J, Q\n",
            {},
            [{"id": "1", "last, first, middle": "Doe, J, Q"}],
        ),
        ("a.tsv", "a, b\nc, d\n", {"delimiter": "\t", "header": True}, [{"a, b": "c, d"}]),
        ("a.csv", "id,a;b;c\n1,x\n", {}, [{"id": "1", "a;b;c": "x"}]),
        ("a.csv", "id, code\n1,    return\n", {}, [{"id": "1", "code": "    return"}]),
        ("a.csv", ",text\n0,a\n", {}, [{"": "0", "text": "a"}]),
        (
            "a.csv",
            't\n"a, b"\n""\nt\ne; f\n',
            {"header": True},
            [{"t": "a, b"}, {"t": ""}, {"t": "t"}, {"t": "e; f"}],
        ),
        ("a.csv", "$bytes\nAAE=\n", {"header": True}, [{"$bytes": "AAE="}]),
        ("a.tsv", 'q\ta\n"Hi," he said\t1\n"open\t2\n', {"input_field": "q"}, ['"Hi," he said', '"open']),
        ("a.tsv", 'q\ta\n"Hi"\t1\n', {"input_field": "q", "quotes": False}, ['"Hi"']),
        ("a.tsv", 'q\ta\n"Hi"\t1\n', {"input_field": "q", "quotes": True}, ["Hi"]),
        ("a.jsonl", '{"n": NaN, "t": "a\u2028b"}', {}, [{"n": float("nan"), "t": "a\u2028b"}]),
        ("a.jsonl", "[1, 2]\n", {}, [[1, 2]]),
        ("a.jsonl", '[{"role": "user"}]\n', {"format": "jsonl"}, [[{"role": "user"}]]),
        ("a.jsonl", '{"q": "a", "unused": "\\ud83d"}', {"input_field": "q"}, ["a"]),
        (
            "a.parquet",
            parquet(
                [{"on": datetime.date(2020, 1, 2), "n": decimal.Decimal("1.10"), "raw": [b"\0"], "z": None}]
            ),
            {},
            [{"on": "2020-01-02", "n": "1.10", "raw": [b"\0"], "z": None}],
        ),
    ],
    ids=range(15),
)
def test_nothing_in_a_record_is_taken_for_something_else(read, name, content, options, wanted):
    assert repr(read(name, content, **options)) == repr(wanted)


def test_a_records_hash_is_the_one_that_the_first_release_gave_it_in_any_order(inputs):
    first, second = inputs("a.jsonl", '{"b": 1, "a": {"d": 2, "c": 3}}\n{"a": {"c": 3, "d": 2}, "b": 1}')
    assert (first.key, second.key) == ("05f7fc3714334518", "05f7fc3714334518-2")


def test_an_invisible_character_in_a_profile_is_named_and_its_token_is_not(tmp_path):
    (tmp_path / "client.toml").write_text('cluster = "c"\ntoken =\xa0"secret"\n')
    with pytest.raises(Invalid, match=r"line 2, column 8.*no-break space") as raised:
        load_profile(tmp_path / "client.toml")
    assert "secret" not in str(raised.value)


REFUSED = [
    ("a.csv", "Essays, \n" + CSV, r"line 2: .*\['text', 'id'\] do not fit the header on line 1"),
    ("a.csv", "Essays\nid;text\n1;a\n", r"most lines have a ';', but the first \('Essays'\)"),
    ("a.csv", "# Exported today\n# By hand\n" + CSV, "above the header"),
    ("a.csv", "id;text\n1;a\n2;b;c\n", r"line 3: its 3 cells \['2', 'b', 'c'\]"),
    ("a.csv", "id;score, mean\n1;3,5\n", "--delimiter ';'"),
    ("a.csv", "id\tlast, first\n1\ta, b\n", "--delimiter tab"),
    ("a.csv", "id,text\n1,a,b\n", r"line 2: its 3 cells \['1', 'a', 'b'\]"),
    ("a.csv", 'id, text\n1, "a, b"\n2,    return\n', "line 2: its 3 cells"),
    ("a.csv", "id,text\n1\n", "line 2: its 1 cell "),
    ("a.csv", 'id,text\n1,"open\n2,b\n', 'line 2: a quoted cell is not closed .*1,"open'),
    ("a.csv", "id,id\n1,2\n", "two columns named 'id'"),
    ("a.csv", CSV + CSV, "the header .* is repeated"),
    ("a.csv", "ID,Id\n1,a\n", r"no field 'id', only \['ID', 'Id'\]"),
    ("a.csv", "id,text\n,a\n", "line 2: a key must be"),
    ("a.csv", "id,text\n", "no inputs"),
    ("a.csv", CSV.encode("cp1252"), r"line 2 is not UTF-8 text: it has b'\\xe9'.*--encoding"),
    ("a.csv", "id\n1".encode("utf-16-le"), "zero bytes.*--encoding"),
    ("a.tsv", 'id\tq\n1\t"Hi"\n', "line 2: the cell '\"Hi\"' .*--quotes.*--no-quotes"),
    ("a.tsv", 'id\tq\n1\t"One.\n2\tTwo."\n', "line 2: the cell '\"One.'"),
    ("a.jsonl", '[{"id": 1}, {"id": 2}]', "one JSON array.*--format json "),
    ("a.jsonl", '{"id": 1}\n{"id": 2, "t": "cut \\ud83d"}', r"line 2: .*'cut \\ud83d'.*half of a character"),
    ("a.jsonl", '{"id": 1}\n{"id": 2, "t": "cut', "line 2, column 16: Unterminated string; found '\"cut'"),
    ("a.jsonl", '{"id": 1},\n{"id": 2}', "line 1: found ','?.* after the JSON value"),
    ("a.jsonl", "007\n", "line 1: found '07"),
    ("a.jsonl", '{"id": 1, "t": 1, "t": 2}', "line 1: .*the key 't' twice"),
    ("a.jsonl", '{"id": 1, "n": 1e999}', "1e999 is too large"),
    ("a.jsonl", '{"id": 1, "b": {"$bytes": "!"}}', r"line 1: .*\{'\$bytes': '!'\}"),
    ("a.jsonl", '{"id": 1.5}', "line 1: a key must be .*not 1.5"),
    ("a.jsonl", "[" * 100_000, "nested more than"),
    ("a.json", '[\n{"id": 1},\n{"id": 2,}\n]', AT_THE_COMMA),
    ("a.json", '[{"id": 1}, {"id": 1}]', "item 2: key '1' is also on item 1"),
    ("a.json", '{"id": 1, "data": [{"id": 1}]}', "--records data "),
    ("a.json", '{"id": {"0": 1, "1": 2}}', 'orient="records"'),
    ("a.jsonl.gz", gzip.compress(JSONL.encode())[:-9], "cannot unpack it as .gz"),
    ("a.jsonl.zst", zstandard.compress(JSONL.encode())[:-9], "cut short"),
    ("a.jsonl.zst", JSONL, "cannot unpack it as .zst"),
    ("a.zip", zipped(dev_csv=CSV, test_csv=CSV), r"one file, and has \['dev.csv', 'test.csv'\]"),
    ("a.parquet", parquet(ROWS)[:-9], "cannot read it as Parquet"),
]


@pytest.mark.parametrize(("name", "content", "told"), REFUSED, ids=[case[0] for case in REFUSED])
def test_what_cannot_be_read_safely_is_refused_with_its_place_and_value(read, name, content, told):
    with pytest.raises(Invalid, match=f"{name}: .*{told}"):
        read(name, content, key_field="id")


def test_parquet_without_its_library_says_what_to_install(read, monkeypatch):
    monkeypatch.setitem(sys.modules, "pyarrow", None)
    monkeypatch.delitem(sys.modules, "tallyhouse.cli.parquet", raising=False)
    with pytest.raises(Invalid, match=r"pip install 'tallyhouse\[parquet\]'"):
        read("a.parquet", b"")
