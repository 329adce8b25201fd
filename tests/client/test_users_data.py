"""Users' data reaches handlers and comes back as it was sent, through Python, HTTP and the command line."""

import gzip
import json
import sys

import pytest
from click.testing import CliRunner

import tallyhouse as th
from tallyhouse.cli import main
from tests.client.test_input_files import CSV, ROWS, parquet
from tests.web.api import ROUND, ROUNDS, Api

ITEM = {"reasoning": "first", "grade": {"z": 1, "a": [{"y": 2, "b": 3}]}}
REORDERED = {"grade": {"a": [{"b": 3, "y": 2}], "z": 1}, "reasoning": "first"}


@pytest.fixture
def submit(shared, tmp_path):
    """Submits a file, and gives the seals or, for another status than 0, what the command said."""

    def submit(job, name, content, *options, status=0):
        (tmp_path / name).write_bytes(content.encode() if isinstance(content, str) else content)
        words = ["submit", job.name, str(tmp_path / name), "--json", "--profile", str(shared.profile())]
        result = CliRunner().invoke(main, [*words, *options], catch_exceptions=False)
        assert result.exit_code == status, result.output
        return result.output if status else list(map(json.loads, result.stdout.splitlines()))

    return submit


@pytest.fixture
def echoes(crew):
    """A job whose one worker answers with its input."""
    crew.hire(lambda task, number: task.input, 1)
    return crew.job(th.Collect(), fanout=1, deadline=20, keep_values=True)


def echoed(seal):
    return seal["value"][0]["item"]


def test_keys_keep_their_order_there_and_back(shared, echoes, submit):
    seal = echoes.submit(ITEM).result(20)
    over_http = Api(shared)("POST", ROUNDS, {"input": ITEM}, job=echoes.name, wait=20)["seal"]
    (from_file,) = submit(echoes, "in.jsonl", json.dumps(ITEM))
    seen = [seal.value[0].item, seal.values()[0], echoed(over_http), echoed(from_file)]
    assert list(map(repr, seen)) == [repr(ITEM)] * 4


def test_a_standing_input_keeps_its_order_and_another_order_is_the_same_question(crew):
    crew.hire(lambda task, number: repr(task.input), 1)
    job = crew.job(th.Vote(), fanout=1, every=0.2, deadline=20, input=ITEM)
    first = job.seal(1)
    assert first.value.winner == repr(ITEM)
    job.set_input(REORDERED)
    later = next(seal for seal in job.seals(timeout=20) if seal.value.winner == repr(REORDERED))
    assert later.record.question == first.record.question
    job.close()


def test_two_orders_of_the_same_keys_are_one_question_unless_one_is_to_replace(shared, echoes):
    first = echoes.submit(ITEM, key="k").result(20)
    assert echoes.submit(REORDERED, key="k").round == 1
    assert Api(shared)("POST", ROUNDS, {"input": REORDERED, "key": "k"}, job=echoes.name)["round"] == 1
    assert repr(first.value[0].item) == repr(ITEM)
    with pytest.raises(th.Conflict):
        echoes.submit(ITEM | {"reasoning": "second"}, key="k")
    assert repr(echoes.submit(REORDERED, key="k", replace=True).result(20).value[0].item) == repr(REORDERED)


def test_a_file_without_keys_is_graded_once_for_each_order_of_its_fields(echoes, submit):
    first, other, again = (submit(echoes, "a.jsonl", json.dumps(each)) for each in (ITEM, REORDERED, ITEM))
    assert first == again != other and echoes.info().submitted == 2


def test_the_order_of_keys_or_of_votes_changes_no_result(crew):
    def answer(task, number):
        items = [{"a": 1, "b": 2}, {"a": 2, "b": 1}]
        item = items[number] if task.input else dict(reversed(items[number].items()))
        return {"vote": "zy"[number == task.input], "best": {"item": item, "score": 1}}

    crew.hire(answer, 2)
    job = crew.job({"best": th.TopK(1), "vote": th.Vote()}, fanout=2, quorum=1, deadline=20)
    for seal in job.map({"reversed": 0, "sorted": 1}):
        assert seal.value["best"][0].item == {"a": 1, "b": 2}
        assert list(seal.value["vote"].counts.items()) == [("y", 1), ("z", 1)]


@pytest.mark.parametrize(
    ("name", "content", "wanted"),
    [
        ("in.csv", CSV, ROWS),
        (
            "in.tsv",
            "id\tlast, first, middle\n1\tDoe, J, Q\n",
            [{"id": "1", "last, first, middle": "Doe, J, Q"}],
        ),
        ("pandas.csv", ",text\n0,a\n1,b\n", [{"": "0", "text": "a"}, {"": "1", "text": "b"}]),
        ("in.json", json.dumps(ROWS, indent=2), ROWS),
        ("in.csv.gz", gzip.compress(CSV.encode()), ROWS),
        ("in.parquet", parquet(ROWS), ROWS),
    ],
    ids=lambda value: value if isinstance(value, str) and "\n" not in value else "",
)
def test_a_files_cells_reach_the_handler_unchanged(echoes, submit, name, content, wanted):
    assert repr(list(map(echoed, submit(echoes, name, content)))) == repr(wanted)


def test_half_an_emoji_is_refused_by_name_on_every_path(shared, echoes, submit):
    half = {"text": "so good \ud83d"}
    with pytest.raises(th.Invalid) as raised:
        echoes.submit(half)
    over_http = Api(shared)("POST", ROUNDS, {"input": half}, expect=400, job=echoes.name)["message"]
    from_file = submit(echoes, "in.jsonl", '{"text": "fine"}\n' + json.dumps(half), status=1)
    for message in str(raised.value), over_http, from_file:
        assert r"'so good \ud83d'" in message and "half of a character" in message
    assert "line 2" in from_file and echoes.info().submitted == 0


@pytest.mark.parametrize(
    ("body", "told"),
    [
        (b'{"input": {"a": 1, "a": 2}}', "the key 'a' twice"),
        (b'{"input": "caf\xe9"}', r"b'\xe9'"),
        (b'{"input": [1, 2,]}', "found ',]}'" if sys.version_info >= (3, 13) else "found ']}'"),
        (b'{"input": 1, "\\ud83d": 1}', r"\ud83d"),
        (b'{"input": 1, "after": NaN}', "after"),
        (b'{"input": 1, "key": "\\ud83d"}', r"\ud83d"),
    ],
)
def test_a_bad_body_is_refused_with_the_text_at_fault(shared, echoes, body, told):
    assert told in Api(shared)("POST", ROUNDS, body, expect=400, job=echoes.name)["message"]


@pytest.mark.parametrize(
    ("aggregate", "value", "told"),
    [
        (th.Vote(["pass", "fail"]), "Pass.", ["not_a_choice", "'Pass.'"]),
        (th.Stats(lo=0, hi=10), 11.5, ["out_of_range", "11.5"]),
        (th.Sum(), "7/10", ["wrong_type", "'7/10'"]),
        ({"verdict": th.Vote(["pass"])}, {"verdict": "Pass."}, ["not_a_choice", "verdict", "'Pass.'"]),
        (th.Vote(["pass"]), "Well, " * 10_000, ["not_a_choice", "Well, Well"]),
        (th.Vote(["pass"]), "Well, " * 100_000, ["not_a_choice", "a value of 600,005 bytes"]),  # private
    ],
    ids=range(6),
)
def test_a_refused_value_is_shown_in_the_explanation(shared, crew, aggregate, value, told):
    crew.hire(lambda task, number: value, 1)
    job = crew.job(aggregate, fanout=1, deadline=3)
    (sample,) = job.submit(0).result(20).explain().errors
    assert all(part in sample for part in told) and len(sample) < 2000
    assert Api(shared)("GET", ROUND + "/explanation", job=job.name, round=1)["errors"] == [sample]
