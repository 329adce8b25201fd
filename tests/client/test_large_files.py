"""A file that is read in pieces gives what it would if it were read whole, and is refused as early."""

import csv
import gzip
import io
import json
import tracemalloc

import pytest

from tallyhouse.cli import inputs, large_files
from tallyhouse.cli.inputs import LargeInputs, read_inputs
from tallyhouse.errors import Invalid

ROWS = [{"id": f"k{n}", "text": f'essay {n % 900}, "é"' + "\r\nmore" * (n % 7 == 0)} for n in range(1000)]
LINES = "".join(json.dumps(row) + "\n" for row in ROWS)


def table(delimiter=",", rows=ROWS):
    writer = csv.DictWriter(text := io.StringIO(), ["id", "text"], delimiter=delimiter)
    writer.writeheader()
    writer.writerows(rows)
    return text.getvalue()


@pytest.fixture
def both(tmp_path, monkeypatch):
    """What reading it whole and in pieces gives, or their errors."""
    monkeypatch.setattr(large_files, "PIECE_CHARS", 1500)

    def read(name, content, **options):
        (path := tmp_path / name).write_bytes(content if isinstance(content, bytes) else content.encode())
        found = []
        for whole_bytes in 1 << 30, 0:
            monkeypatch.setattr(inputs, "WHOLE_BYTES", whole_bytes)
            try:
                found.append(read_inputs(path, **options))
            except Invalid as error:
                found.append(str(error))
        return found

    return read


SOUND = {
    "a.jsonl": LINES,
    "windows.jsonl": "\ufeff" + LINES.replace("\n", "\r\n\r\n") + "\x1a",
    "wide.jsonl": LINES.encode("utf-16"),
    "nan.jsonl": LINES + '{"ID": 5, "text": NaN}',
    "a.jsonl.gz": gzip.compress(LINES.encode()),
    "lines": LINES,
    "a.csv": table(),
    "blank.csv": "\n" + table(";") + ";\n\n",
    "a.tsv": table("\t"),
    "table": table(),
}


@pytest.mark.parametrize("options", [{}, {"key_field": "id", "input_field": "text"}], ids=["hashes", "keys"])
@pytest.mark.parametrize("name", SOUND)
def test_a_sound_file(both, name, options):
    whole, pieces = both(name, SOUND[name], **options)
    assert isinstance(pieces, LargeInputs) and len(pieces) == len(whole) >= len(ROWS)
    assert [(each.place, each.key, each.data) for each in pieces] == [(e.place, e.key, e.data) for e in whole]
    assert pieces.sample_keys == [each.key for each in whole]


PLAIN = "id\ttext\n" + "".join(f"k{n}\tsome words\n" for n in range(1000))
LAID_OUT_LATER = {
    "a.json": json.dumps(ROWS, indent=1),
    "jq.jsonl": "".join(json.dumps(row, indent=1) + "\n" for row in ROWS),
    "quotes.tsv": PLAIN + 'z\t"a ""b"""\n',
    "padded.csv": PLAIN.replace("\t", ",") + 'z, "a, b"\n',
}


@pytest.mark.parametrize("name", LAID_OUT_LATER)
def test_a_layout_that_its_start_does_not_settle(both, name):
    whole, pieces = both(name, LAID_OUT_LATER[name], key_field="id")
    assert list(pieces) == whole and not isinstance(whole, str)


DAMAGED = {
    "cut.jsonl": LINES[:-9],
    "twice.jsonl": LINES + '{"id": " k3"}\n',
    "no key.jsonl": LINES + '{"text": 1}\n',
    "latin.jsonl": LINES.encode() + b'{"id": "\xe9"}\n',
    "cut.jsonl.gz": gzip.compress(LINES.encode())[:-20],
    "twice.csv": table() + "k3,again\r\n",
    "joined.csv": table() + "id,text\r\nz,more\r\n",
    "ragged.csv": table() + "z,a,b\r\n",
    "zeros.csv": table() + "\0" * 20,
    "totals.csv": table() + "Total,12\r\n",
    "totals, then blanks.csv": table() + "Total,12\r\n" + ",\r\n" * 5,
    "two on a line.jsonl": LINES + '{"id": "y"}{"id": "z"}\n',
    "empty key.jsonl": LINES + '{"id": " "}\n',
    "tagged.jsonl": LINES + '{"id": "z", "text": {"$bytes": 5}}\n',
    "surrogate.jsonl": LINES + '{"id": "z", "text": "\\ud800"}\n',
    "field twice.jsonl": LINES + '{"id": "z", "text": 1, "text": 2}\n',
    "turned header.csv": table() + "text,id\r\nmore,z\r\n",
    "long key.csv": table() + "z" * 201 + ",a\r\n",
}


@pytest.mark.parametrize("name", DAMAGED)
def test_damage_at_the_end_is_refused_before_anything_is_sent(both, name):
    whole, pieces = both(name, DAMAGED[name], key_field="id")
    assert isinstance(whole, str) and pieces == whole


def test_a_long_check_says_so(both, capsys):
    both("a.jsonl", LINES)
    assert capsys.readouterr().err.count("Checking the whole file") == 1


def test_a_table_that_ends_within_a_cell(both):
    assert all("not closed properly" in error for error in both("a.csv", table() + 'z,"cut'))


def test_memory_does_not_grow_with_the_file(tmp_path):
    (path := tmp_path / "a.jsonl").write_text(
        "".join(f'{{"id": {n}, "text": "{"x" * 3000}"}}\n' for n in range(8000))
    )
    tracemalloc.start()
    try:
        assert sum(1 for _ in read_inputs(path, key_field="id")) == 8000
        assert tracemalloc.get_traced_memory()[1] < path.stat().st_size / 4
    finally:
        tracemalloc.stop()


def test_a_key_column_with_no_name_is_checked_for_repeats(both):
    whole, pieces = both("index.csv", table(rows=ROWS + ROWS[:1]).removeprefix("id"), key_field="")
    assert whole == pieces and "key 'k0' is also on" in pieces
