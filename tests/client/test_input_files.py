"""Input files as people save them give the same inputs as clean ones, or an error that names the cause."""

import pytest

from tallyhouse.cli.inputs import csv_records, json_records, keyed
from tallyhouse.config.profile import load_profile
from tallyhouse.errors import Invalid

CSV = 'id,text\n007,"Café, ""noir""\nsecond line"\n8,plain\n'
JSONL = '{"id": "007", "text": "Café, \\"noir\\"\\nsecond line"}\n{"text": "plain", "id": "8"}\n'
WANTED = [("007", {"id": "007", "text": 'Café, "noir"\nsecond line'}), ("8", {"id": "8", "text": "plain"})]


def read(tmp_path, kind, content):
    path = tmp_path / "in"
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    records = csv_records(path, None) if kind == "csv" else json_records(path)
    return [(each.key, each.value) for each in keyed(path, records, "id", None)]


@pytest.mark.parametrize(("kind", "text"), [("csv", CSV), ("jsonl", JSONL)])
@pytest.mark.parametrize(
    "saved",
    [
        str,
        str.rstrip,
        lambda text: "\n" + text + "\n\n",
        lambda text: text.replace("\n", "\r\n").encode("utf-8-sig"),
        lambda text: text.encode("utf-16"),
    ],
)
def test_encodings_and_line_ends_change_nothing(tmp_path, kind, text, saved):
    assert read(tmp_path, kind, saved(text)) == WANTED


@pytest.mark.parametrize(
    "text",
    [
        'id;text\n007;"Café, ""noir""\nsecond line"\n8;plain\n',
        'sep=;\nid;text\n007;"Café, ""noir""\nsecond line"\n8;plain\n',
        'id\ttext\n007\t"Café, ""noir""\nsecond line"\n8\tplain\n',
        'id, text\n007, "Café, ""noir""\nsecond line"\n8, plain\n',
        ' id , text ,,\n007,"Café, ""noir""\nsecond line",,\n,,,\n8,plain\n',
    ],
)
def test_spreadsheets_dialects_change_nothing(tmp_path, text):
    assert read(tmp_path, "csv", text) == WANTED


def test_one_column_may_hold_delimiters(tmp_path):
    assert [key for key, _ in read(tmp_path, "csv", 'id\n"a, b"\n"c, d"\ne; f\n')] == ["a, b", "c, d", "e; f"]


def test_an_invisible_character_in_a_profile_is_named_and_its_token_is_not(tmp_path):
    (tmp_path / "client.toml").write_text('cluster = "c"\ntoken =\xa0"secret"\n')
    with pytest.raises(Invalid, match=r"line 2, column 8.*no-break space") as raised:
        load_profile(tmp_path / "client.toml")
    assert "secret" not in str(raised.value)


@pytest.mark.parametrize(
    ("kind", "content", "told"),
    [
        ("csv", "Essays, \n" + CSV, "line 2: .* do not fit the header on line 1"),
        ("csv", "Essays\nid;text\n1;a\n", r"most lines have a ';', but the first \('Essays'\)"),
        ("csv", "# Exported today\n# By hand\n" + CSV + "9,more\n", "above the header"),
        ("jsonl", '{"id": 1, "n": NaN}', "line 1: .*at 'NaN}'"),
        ("csv", "id,text\n1,a,b\n", "line 2: its 3 cells"),
        ("csv", "id,text\n1\n", "line 2: its 1 cells"),
        ("csv", 'id,text\n1,"open\n2,b\n', "line 2: .*quotes"),
        ("csv", "id,id\n1,2\n", "two columns"),
        ("csv", CSV + CSV, "line 5: the header is repeated"),
        ("csv", "ID,text\n1,a\n", r"no field 'id', only \['ID', 'text'\]"),
        ("csv", "id,text\n,a\n", "line 2: a key must be"),
        ("csv", "id,text\n", "no inputs"),
        ("csv", CSV.encode("cp1252"), "not UTF-8"),
        ("jsonl", '[{"id": 1}, {"id": 2}]', "one JSON array"),
        ("jsonl", '{\n  "id": 1\n}', "line 1: .*one whole JSON value"),
        ("jsonl", '{"id": 1.5}', "line 1: a key must be"),
        ("jsonl", '{"id": 1}\n{"id": 2, "text": "%s"}' % ("x" * 2**20), "line 2: .*the limit is 1,048,576"),
    ],
    ids=range(17),
)
def test_what_cannot_be_read_safely_is_refused_with_its_line(tmp_path, kind, content, told):
    with pytest.raises(Invalid, match=told):
        read(tmp_path, kind, content)
