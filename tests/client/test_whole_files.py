"""Every record of a file reaches a handler as it was meant, or the file is refused and none does."""

import bz2
import csv
import datetime
import gzip
import io
import json
import lzma
import re
import shlex

import pyarrow
import pyarrow.parquet
import pytest
import zstandard
from click.testing import CliRunner
from hypothesis import given
from hypothesis import strategies as st

import tallyhouse as th
from tallyhouse.cli import main
from tallyhouse.cli.inputs import read_inputs
from tallyhouse.cli.tables import Dialect, Hints, table_records
from tallyhouse.errors import Invalid

QUESTIONS = [{"question": f"What is {n} times 2, in base ten?", "answer": str(2 * n)} for n in range(12)]
TEXTS = [row["question"] for row in QUESTIONS]
TWO_CLAUSES = ["First wash it; then dry it.", "It rained; we stayed in."]
CHAT = [{"role": "user", "content": "Hi"}, {"role": "assistant", "content": "Hello"}]
COMPRESSORS = {"gz": gzip.compress, "bz2": bz2.compress, "xz": lzma.compress}
COMPRESSORS["zst"] = zstandard.ZstdCompressor(write_checksum=True).compress


def table(rows, delimiter=",", **options):
    file = io.StringIO(newline="")
    csv.writer(file, delimiter=delimiter, **options).writerows(rows)
    return file.getvalue()


def sheet(delimiter, header=True):
    return table([QUESTIONS[0]] * header + [row.values() for row in QUESTIONS], delimiter)


def lines(rows):
    return "".join(json.dumps(row) + "\n" for row in rows).encode()


def parquet(columns, **options):
    file = io.BytesIO()
    pyarrow.parquet.write_table(pyarrow.table(columns), file, **options)
    return file.getvalue()


def flipped(data, at):
    return data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]


def damaged_page():
    data = parquet({"text": ["the answer is 42"]}, compression="none", write_page_checksum=True)
    return flipped(data, data.index(b"42"))


@pytest.fixture
def save(tmp_path):
    def save(name, content):
        (tmp_path / name).write_bytes(content.encode() if isinstance(content, str) else content)
        return tmp_path / name

    return save


@pytest.fixture
def read(save):
    return lambda *file, **options: [each.value for each in read_inputs(save(*file), **options)]


@pytest.fixture
def job(crew):
    crew.hire(lambda task, number: task.input, 1)
    return crew.job(th.Collect(), fanout=1, deadline=20)


@pytest.fixture
def submit(shared, job, save):
    def submit(name, content, *options):
        words = ["submit", job.name, str(save(name, content)), "--json", "--profile", str(shared.profile())]
        return CliRunner().invoke(main, [*words, *options], catch_exceptions=False)

    return submit


def graded(result):
    assert result.exit_code == 0, result.output
    return [json.loads(line)["value"][0]["item"] for line in result.stdout.splitlines()]


def test_a_table_reaches_the_handler_whole_however_it_was_saved(submit, job):
    for name, content, told in [
        ("bare.tsv", sheet("\t", header=False), "--columns"),
        ("title.csv", "Sums, spring term\n" + sheet(","), "line 2, .* seems to be the header"),
    ]:
        refusal = submit(name, content)
        assert refusal.exit_code == 1 and re.search(told, refusal.output)
    assert job.info().submitted == 0
    padded = "question, answer\n" + "".join(f'"{row["question"]}", "{row["answer"]}"\n' for row in QUESTIONS)
    for file in [
        ("bare.tsv", sheet("\t", header=False), "--columns", "question,answer"),
        ("commas.tsv", sheet(",")),
        ("excel.csv", sheet(";").encode("utf-8-sig")),
        ("excel.txt", sheet("\t").encode("utf-16")),
        ("typed.csv", padded),
    ]:
        result = submit(*file)
        assert graded(result) == QUESTIONS
        assert "Read 12 records with 2 columns: 'question', 'answer'." in result.stderr
    assert job.info().submitted == len(QUESTIONS)


def test_the_columns_are_shown_when_only_one_is_sent(tmp_path, capsys):
    (tmp_path / "sheet.csv").write_text(sheet(","))
    assert [each.value for each in read_inputs(tmp_path / "sheet.csv", input_field="question")] == TEXTS
    told = "Read 12 records with 2 columns: 'question', 'answer'. Only 'question' is sent.\n"
    assert capsys.readouterr().err == told


def test_every_record_of_a_packed_or_wrapped_file_reaches_the_handler_or_none_does(submit, job):
    first, second = lzma.compress(lines(QUESTIONS[:6])), lzma.compress(lines(QUESTIONS[6:]))
    wrapped = json.dumps({"version": "1", "data": {"test": QUESTIONS}})
    for name, content, told in [
        ("a.jsonl.xz", first + flipped(second, len(second) // 2), f"stream at byte {len(first)} is damaged"),
        ("a.json", wrapped, "--records data.test to send the 12 items"),
        ("a.parquet", damaged_page(), "checksum"),
    ]:
        refusal = submit(name, content)
        assert refusal.exit_code == 1 and told in refusal.output
    assert job.info().submitted == 0
    assert graded(submit("a.jsonl.xz", first + bytes(8) + second)) == QUESTIONS
    assert graded(submit("a.json", wrapped, "--records", "data.test")) == QUESTIONS
    by_id = submit("a.json", json.dumps({"101": "Why?", "102": "How?"}), "--records", ".")
    assert graded(by_id) == ["Why?", "How?"]
    assert [json.loads(line)["key"] for line in by_id.stdout.splitlines()] == ["101", "102"]
    times = parquet({"at": pyarrow.array([1], pyarrow.timestamp("ns"))})
    assert graded(submit("a.parquet", times)) == [{"at": "1970-01-01T00:00:00.000000001"}]


HEADERS_AND_ROWS = [
    ("question|answer", "How many eggs are left?|18", "How many hens are there?|3"),
    ("question|answer", "一只鸡每天下几个蛋|18", "农场里有几只鸡|3"),
    ("Frage|Antwort", "Was ist größer?|Der Mond ist es nicht.", "Wer war das?|Das weiß niemand."),
    ("question|A|B|answer", "What is it?|a cat|a dog|B", "Who is it?|me|you|A"),
    ("id|text", "q1|Name a colour", "q2|Name a fruit"),
    ("id|text", "a|good", "b|bad"),
    ("country|capital", "France|Paris", "Spain|Madrid"),
    ("word|translation", "answer|réponse", "cat|chat", "dog|chien"),
    ("label|text", "question|Where is it?", "statement|It is here.", "question|Who is it?"),
    ("topic|essay", "tides|Moon", "cats|Cats are good.", "dogs|Dogs are good."),
    ("x|y", "1.5|2", "3|-4e2"),
    ("Modell|Datum", "small|2024-01-02", "large|2024-03-04"),
    ("|0|1", "0|1.5|2", "1|2.5|3"),
    ("url|score", "https://example.org/a|1", "https://example.org/b|2"),
    ("prompt", "Hello", "What is the time?", "Tell me a story about a cat"),
    ("prompt", "Write code", "Write a summary", "Tell me a story about a cat"),
    ("Prompts", "Write a summary", "Name a colour"),
]


@pytest.mark.parametrize("delimiter", ",;\t")
@pytest.mark.parametrize("rows", HEADERS_AND_ROWS, ids=lambda rows: rows[1])
def test_a_header_is_read_and_its_absence_or_a_title_is_noticed(read, rows, delimiter):
    header, *body = (row.split("|") for row in rows)
    wanted = [dict(zip(header, row, strict=True)) for row in body]
    assert read("a.csv", table([header, *body], delimiter)) == wanted
    with pytest.raises(Invalid, match=r"--columns|--header"):
        read("a.csv", table(body, delimiter))
    assert read("a.csv", table(body, delimiter), columns=",".join(header)) == wanted
    for title in ["Results"], ["Marks for the spring term"], ["Exported", "2024-05-01"], ["# Source: here"]:
        for above in [title], [title + [""] * (len(header) - len(title)), []]:
            with pytest.raises(Invalid, match=r"above the header|--header"):
                read("a.csv", table([*above, header, *body], delimiter))


def test_a_header_may_hold_another_delimiter_or_stand_above_another_script(read):
    assert read("a.csv", "score; raw\n1\n2\n") == [{"score; raw": "1"}, {"score; raw": "2"}]
    assert read("a.csv", "zh,ja\n你好,こんにちは\n") == [{"zh": "你好", "ja": "こんにちは"}]


def test_a_doubtful_header_is_settled_by_an_option_that_names_it(read):
    text = "Land,2023\nPeru,4\n"
    with pytest.raises(Invalid, match=r"line 1, \['Land', '2023'\], may be a record.*--header"):
        read("a.csv", text)
    for options in {"header": True}, {"key_field": "Land"}:
        assert read("a.csv", text, **options) == [{"Land": "Peru", "2023": "4"}]
    assert read("a.csv", text, header=True, columns="a,b") == [{"a": "Peru", "b": "4"}]


@pytest.mark.parametrize(
    ("name", "content", "texts"),
    [
        ("a.csv", 'id, text\n1, "a, b"\n2, plain\n3,\n', ["a, b", "plain", ""]),
        ("a.csv", 'id,text\n1, "a, b"\n2,plain\n', ["a, b", "plain"]),
        ("a.csv", 'id; text\n1; " a; ""b"""\n', [' a; "b"']),
        ("a.csv", "id, text\n1, a\n2, b\n", ["a", "b"]),
        ("a.csv", "id,text\n1, a\n2, b\n", [" a", " b"]),
        ("a.csv", 'id,text\n1,"a, ""b"", c"\n2, d\n', ['a, "b", c', " d"]),
        ("a.csv", "id;text\n1;3,5\n2;4,5\n", ["3,5", "4,5"]),
        ("a.csv", "text\nx = 1;\n  \ny = 2;\n", ["x = 1;", "y = 2;"]),
        ("a.tsv", "text\nWell, yes.\nOh, no.\n", ["Well, yes.", "Oh, no."]),
        ("a.tsv", 'id\ttext\n1\t"Say ""hi"""\n2\t"a, b"\n', ['Say "hi"', "a, b"]),
        ("a.tsv", '"id"\t"text"\n"1"\t"Hi"\n', ["Hi"]),
        ("a.txt", 'id\ttext\r\n1\t"a, b"\r\n'.encode("utf-16"), ["a, b"]),
        ("a.csv", "text\nFirst wash it; then dry it.\nIt rained; we stayed in.\n", TWO_CLAUSES),
    ],
    ids=range(13),
)
def test_a_table_with_one_sound_reading_is_read(read, name, content, texts):
    assert read(name, content, input_field="text") == texts


@pytest.mark.parametrize(
    ("name", "content", "told"),
    [
        ("a.tsv", "last, first\nDoe, J\n", "--delimiter ',' or --delimiter tab"),
        ("a.tsv", "Essays\nid,text\n1,a\n2,b\n", "above the header"),
        ("a.tsv", "id,text\n1,a\n2,b,c\n", "line 3: its 3 cells"),
        ("a.csv", "id,score\na,1\nb,2\nTotal,3\n", "line 4: .* a row of totals"),
        ("a.csv", "id,mass\n,kg\na,1\nb,2\n", "line 2, .* units"),
        ("a.csv", "Essays, class B\nStudent,Thema\nAnna,Der Mond.\n", "line 2, .* seems to be the header"),
        ("a.txt", "Name a colour\nName a fruit\n", "bad JSON.*--format csv"),
        ("stdin", '{"a": 1, "b": 2,}\n{"a": 1, "b": 2,}\n', "bad JSON"),
        ("a.csv", "score, mean\n3,5\n4,25\n", "--delimiter ',' or --delimiter ';'"),
        ("a.csv", "results\nid;text\n1;a\n2;b\n", "above the header"),
        ("a.csv", "id;text\n1;a\n2\n", "line 3: its 1 cell"),
    ],
    ids=range(11),
)
def test_any_other_table_is_refused_with_the_cause(read, name, content, told):
    with pytest.raises(Invalid, match=told):
        read(name, content)


@given(st.lists(st.text('a ,;"\n', max_size=6), min_size=1, max_size=4), st.sampled_from(",;"))
def test_quoted_cells_are_unchanged_by_a_space_after_the_delimiter(cells, delimiter):
    rows = [f'{n}{delimiter} "{cell.replace(chr(34), 2 * chr(34))}"\n' for n, cell in enumerate(cells)]
    records = table_records(f"id{delimiter} text\n" + "".join(rows), Dialect(), Hints())
    assert [record.value["text"] for record in records] == cells


@pytest.mark.parametrize("kind", COMPRESSORS)
def test_no_damage_to_a_later_stream_shortens_a_file(read, kind):
    name, (first, second) = f"a.jsonl.{kind}", map(COMPRESSORS[kind], (lines([1, 2]), lines([3, 4])))
    assert read(name, first + second) == [1, 2, 3, 4]
    spoilt = [flipped(second, at) for at in range(len(second))]
    spoilt += [second[:at] for at in range(1, len(second))]
    spoilt += [bytes(count) + second for count in range(1, 9)]
    for rest in spoilt:
        try:
            assert read(name, first + rest) == [1, 2, 3, 4]
        except Invalid as error:
            assert "cannot unpack it" in str(error)


@pytest.mark.parametrize("kind", COMPRESSORS)
def test_a_stream_for_each_record_is_read(read, kind):
    records = [str(n) * n for n in range(0, 4000, 20)]
    assert read(f"a.jsonl.{kind}", b"".join(COMPRESSORS[kind](lines([each])) for each in records)) == records


@pytest.mark.parametrize("saved", [("a.json", None), ("a.json", 2), ("stdin", 2), ("stdin", None)], ids=str)
@pytest.mark.parametrize(
    ("wrapper", "records"),
    [
        ({"name": "spring", "prompts": TEXTS}, TEXTS),
        ({"version": 1, "tags": ["a", "b"], "data": {"test": QUESTIONS}}, QUESTIONS),
        ({"v1.0": {"my items": QUESTIONS}}, QUESTIONS),
        ({"sets": [{"items": QUESTIONS}]}, QUESTIONS),
        ({str(1000 + n): text for n, text in enumerate(TEXTS)}, TEXTS),
        (
            {f"essay-{letter}{letter}": text for letter, text in zip("abcdefghijkl", TEXTS, strict=True)},
            TEXTS,
        ),
        ({"name": "spring", "items": {f"q{n}": row for n, row in enumerate(QUESTIONS)}}, QUESTIONS),
    ],
    ids=range(7),
)
def test_a_wrapper_is_refused_with_the_option_that_reads_it(read, saved, wrapper, records):
    name, text = saved[0], json.dumps(wrapper, indent=saved[1])
    with pytest.raises(Invalid, match="--format jsonl") as raised:
        read(name, text)
    (path,) = shlex.split(re.search(r"--records (.*?) to send the 12 items", str(raised.value))[1])
    assert read(name, text, records_field=path) == records
    assert read(name, text, format="jsonl") == [wrapper]


@pytest.mark.parametrize(
    ("value", "short_path", "path"),
    [
        ([QUESTIONS], None, "*"),
        ([QUESTIONS[:6], QUESTIONS[6:]], None, "*"),
        ([{"examples": QUESTIONS}], None, "*.examples"),
        ({"data": {"test": QUESTIONS}}, "data", "data.test"),
        ({"data": {"name": "spring", "test": QUESTIONS}}, "data", "data.test"),
    ],
    ids=range(5),
)
def test_a_list_that_lies_deeper_is_not_sent_as_one_record(read, value, short_path, path):
    with pytest.raises(Invalid, match=re.escape(f"--records {shlex.quote(path)}")):
        read("a.json", json.dumps(value), records_field=short_path)
    assert read("a.json", json.dumps(value), records_field=path) == QUESTIONS


@pytest.mark.parametrize(
    ("name", "value", "records"),
    [
        ("a.json", QUESTIONS[0], QUESTIONS[:1]),
        ("a.json", {"x": 1, "colour": "red"}, [{"x": 1, "colour": "red"}]),
        ("a.json", [CHAT, CHAT], [CHAT, CHAT]),
        ("a.json", [{"q": "Which?", "choices": ["a", "b"]}], [{"q": "Which?", "choices": ["a", "b"]}]),
        ("a.jsonl", {"messages": CHAT}, [{"messages": CHAT}]),
        ("a.jsonl", {"weights": [0.5] * 100}, [{"weights": [0.5] * 100}]),
    ],
    ids=range(6),
)
def test_a_plain_record_is_not_taken_for_a_wrapper(read, name, value, records):
    assert read(name, json.dumps(value)) == records


@pytest.mark.parametrize("zone", [None, "UTC", "Europe/Oslo", "-03:30"])
def test_a_time_has_the_same_text_in_any_unit(read, zone):
    def times(unit, scale):
        counts = [None, *(count * scale for count in (0, 1, 1_500_000, 80_000_000_000))]
        moments = pyarrow.array([*counts[:-1], -scale], pyarrow.timestamp(unit, zone))
        kinds = {"clock": pyarrow.time64(unit), "took": pyarrow.duration(unit)}
        return parquet({"at": moments} | {name: pyarrow.array(counts, kind) for name, kind in kinds.items()})

    assert read("a.parquet", times("ns", 1000)) == read("a.parquet", times("us", 1))


def test_nanoseconds_are_kept_however_deep_they_lie(read):
    moment, text = pyarrow.timestamp("ns", "UTC"), "1970-01-01T00:00:01.000000007Z"
    kind = pyarrow.struct(
        {
            "all": pyarrow.list_(moment),
            "by": pyarrow.map_(pyarrow.string(), moment),
            "took": pyarrow.duration("ns"),
            "on": pyarrow.date32(),
        }
    )
    cell = {"all": [10**9 + 7, None], "by": [("a", 10**9 + 7)], "took": -7, "on": 0}
    assert read("a.parquet", parquet({"x": pyarrow.array([cell, None], kind)}), input_field="x") == [
        {"all": [text, None], "by": [("a", text)], "took": "-PT0.000000007S", "on": "1970-01-01"},
        None,
    ]


def test_sparks_times_neither_wrap_round_nor_lose_digits(read):
    columns = {
        "never": [datetime.datetime(9999, 12, 31)],
        "fine": pyarrow.array([7], pyarrow.timestamp("ns")),
    }
    assert read("a.parquet", parquet(columns, use_deprecated_int96_timestamps=True)) == [
        {"never": "9999-12-31T00:00:00", "fine": "1970-01-01T00:00:00.000000007"}
    ]
