import math

import pytest
from msgspec.msgpack import decode
from msgspec.structs import replace

from tallyhouse import limits, values
from tallyhouse.aggregates import Collect, Stats, VectorMean, Vote, coerce
from tallyhouse.model.outcome import Code
from tallyhouse.rounds.replicated._sheet import seats_by_outcome
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.wire.mesh import round_key
from tests.rounds.bench import Bench


def one_sealed(**fields):
    """Round 1 is sealed, and still owed seats 8 and 9."""
    bench = Bench(**fields)
    bench.submit("question")
    assert bench.send(1, range(8)) == [1] * 8
    assert len(bench.seals) == 1
    return bench


def test_a_resend_gets_its_first_receipt_before_the_seal_after_it_and_after_an_election():
    bench = Bench(late="carry")
    bench.submit()
    bench.submit()
    assert bench.send(1, [0]) == bench.send(1, [0]) == [1]
    bench.send(1, range(1, 8))
    assert bench.send(1, [0]) == [1]
    bench.elect(2)
    assert bench.send(1, [0]) == [1]
    bench.run(2)
    assert [(seal.fresh, seal.late) for seal in bench.seals] == [(8, 0), (0, 0)]


def test_a_seat_counts_once_even_within_one_batch():
    bench = Bench()
    bench.submit()
    assert sorted(bench.send(1, [3, 3])) == [1, Code.AGAIN]
    assert bench.send(1, [3], worker=7) == [Code.SEAT_TAKEN]
    assert bench.send(1, [3]) == [1]


def test_a_failed_seat_may_be_filled_by_another_worker_and_both_outcomes_stay():
    bench = Bench()
    bench.submit()
    assert bench.send(1, [0], "text") == [Code.WRONG_TYPE]
    assert bench.send(1, [0], worker=7) == bench.send(1, [0], worker=7) == [1]
    assert bench.send(1, [0], "text") == [Code.WRONG_TYPE]


def test_a_worker_counts_once_in_a_round():
    bench = Bench()
    bench.submit()
    assert bench.send(1, [0], worker=7) == [1]
    assert bench.send(1, [1], worker=7) == [Code.SECOND_SEAT]


@pytest.mark.parametrize(
    ("value", "code"),
    [
        (math.nan, Code.NOT_FINITE),
        (math.inf, Code.NOT_FINITE),
        (11, Code.OUT_OF_RANGE),
        (None, Code.WRONG_TYPE),
        ("6", Code.WRONG_TYPE),
        (True, Code.WRONG_TYPE),
    ],
)
def test_a_bad_value_fails_its_seat_with_a_reason(value, code):
    bench = Bench(aggregate=Stats(lo=0, hi=10))
    bench.submit()
    assert bench.send(1, [9], value) == [code]
    bench.send(1, range(8), 6)
    [seal] = bench.seals
    assert (seal.failures, bench.spec.aggregate.read(seal.result, {}).mean) == ({code.reason: 1}, 6)


@pytest.mark.parametrize(
    ("late", "next_input", "key", "outcome"),
    [
        ("auto", "question", None, 2),
        ("auto", "another", None, Code.OTHER_QUESTION),
        ("auto", "question", "key", Code.OTHER_QUESTION),
        ("carry", "another", "key", 2),
        ("refuse", "question", None, Code.LATE_REFUSED),
    ],
)
def test_late_work_follows_the_policy(late, next_input, key, outcome):
    bench = one_sealed(late=late)
    bench.submit(next_input, key)
    assert bench.send(1, [8], 100) == [outcome]
    bench.send(2, range(8))
    assert [values.decode(seal.result) for seal in bench.seals] == [8, 108 if outcome == 2 else 8]


def test_late_work_waits_for_a_round_until_it_is_too_old_or_the_job_closes():
    bench = one_sealed(late_window=1)
    assert bench.send(1, [8]) == [Code.WAIT]
    bench.run(3)
    assert bench.send(1, [8]) == [Code.TOO_OLD]
    bench = one_sealed()
    bench.change(state="closed")
    assert bench.send(1, [8]) == [Code.JOB_CLOSED]


def test_a_refusal_stands_when_a_later_round_would_have_room():
    bench = one_sealed(late="carry", late_share=0.1)
    bench.submit()
    assert bench.send(1, [8, 9]) == [2, Code.LATE_SHARE]
    bench.send(2, range(8))
    bench.submit()
    assert bench.send(1, [8, 9]) == [2, Code.LATE_SHARE]


@pytest.mark.parametrize(
    ("key", "late", "answers", "refusal"),
    [
        ("k", "auto", 8, Code.OTHER_QUESTION),
        (None, "refuse", 8, Code.LATE_REFUSED),
        (None, "carry", 10, Code.SEAT_TAKEN),
    ],
)
def test_a_round_that_can_have_no_late_work_retires_early_and_remembers_as_long(key, late, answers, refusal):
    bench = Bench(late=late, deadline=600)
    bench.submit(key=key)
    bench.send(1, range(answers))
    bench.run(5)
    machine = bench.follower.machine
    assert not machine.rounds
    assert bench.recall(1, [0]) + bench.recall(1, [9], worker=7) == [1, refusal]
    assert min(record.expires for record in machine.records) > 600 + 30 + 120


def test_history_gives_the_outcomes_of_a_retired_round():
    bench = one_sealed(late="carry", late_window=0.1)
    bench.submit()
    assert bench.send(1, [8]) + bench.send(1, [0], worker=7) == [2, Code.SEAT_TAKEN]
    bench.run(3.5)
    assert bench.send(1, [0]) == [Code.RETIRED]
    assert bench.recall(1, [0, 8, 9]) == [1, 2, Code.TOO_OLD]
    assert bench.recall(1, [0], worker=7) == [Code.SEAT_TAKEN]


def test_a_seat_past_the_fan_out_is_refused():
    bench = Bench()
    bench.submit()
    assert bench.send(1, [10]) == [Code.NOT_OFFERED]


def test_a_worker_counts_once_even_within_one_batch():
    bench = Bench()
    bench.submit()
    assert bench.send(1, [0, 1], worker=7) == [1, Code.AGAIN]


def test_late_work_follows_its_job_as_rounds_open_seal_and_end():
    bench = one_sealed(late="carry", quorum=0.5)
    assert bench.send(1, [8]) == [Code.WAIT]
    bench.submit()
    assert bench.send(1, [8]) == [2]
    bench.send(2, range(8))
    assert bench.send(1, [9]) == [Code.WAIT]
    bench.change(state="closed")
    assert bench.send(1, [9]) == [Code.JOB_CLOSED]


def test_late_work_has_half_as_many_bytes_as_fresh_work_and_takes_none_of_them(monkeypatch):
    monkeypatch.setattr(limits, "ROUND_BYTES", 100)
    bench = one_sealed(aggregate=Collect(), late="carry")
    bench.submit()
    assert bench.send(1, [8, 9], "x" * 29) == [2, Code.LATE_SHARE]
    assert bench.send(2, range(4), "x" * 29) == [2, 2, 2, Code.ROUND_FULL]


@pytest.mark.parametrize(("kind", "word"), [(0, 0), (values.BLOB, 1), (values.BLOB, 2**63), (9, 5)])
def test_a_row_without_its_value_is_malformed(kind, word):
    bench = Bench()
    bench.submit()
    rows, blobs = bench.rows(1, [0], "text")
    rows["kind"], rows["word"] = kind, word
    assert bench.deliver(rows, blobs) == [Code.MALFORMED]


@pytest.mark.parametrize("size", [3, 300, 70_000])
def test_blobs_are_read_as_far_as_their_array_is_whole(size):
    bench = Bench(aggregate=Collect(), fanout=20, workers=20)
    bench.submit()
    rows, blobs = bench.rows(1, range(17), "x" * size)
    assert bench.deliver(rows, blobs, cut=1) == [1] * 16 + [Code.MALFORMED]
    [seal] = bench.seals
    assert [each.item for each in Collect().read(seal.result, seal.names)] == ["x" * size] * 16


@pytest.mark.parametrize(
    ("aggregate", "value", "sample"),
    [
        (
            Stats(0, 10),
            11,
            "out_of_range: the handler returned 11, and it must be a finite number of at least 0",
        ),
        (Stats(), math.nan, "not_finite: the handler returned nan, and it must be a finite number"),
        (Vote(["pass", "fail"]), "Pass.", "returned 'Pass.', and the choices are 'pass', 'fail'"),
        (Vote(), 2.5, "wrong_type: the handler returned 2.5, and it must be a string"),
        (VectorMean(3), [1] * 5000, "returned a value of 5,003 bytes, and it must be a list or array of 3"),
        (
            coerce({"a": {"b": Stats()}}),
            {"a": {"b": "6"}},
            "'6', and it must be a finite number (in 'b') (in 'a')",
        ),
        (coerce({"a": Stats()}), {"A": 1}, "returned {'A': 1}, and a dict with the keys ['a'] is needed"),
    ],
)
def test_the_seal_shows_a_refused_value_and_what_was_wanted(aggregate, value, sample):
    bench = Bench(aggregate=aggregate)
    bench.submit()
    bench.send(1, range(10), value)
    bench.run(2)
    [text] = bench.seals[0].errors
    assert sample in text


def test_a_run_s_seats_become_a_bitmap():
    bench = Bench(fanout=20, workers=20)
    bench.submit()
    bench.send(1, [0, 9, 16])
    runs, key = decode(bench.entries[-1], type=Entry).runs, round_key(1, 1)
    assert seats_by_outcome(runs, {key: None}) == [(key, 1, b"\x01\x02\x01")]
    assert seats_by_outcome(runs, {key + 1: None}) == []


def test_a_cut_run_is_refused():
    bench = Bench()
    bench.submit()
    bench.send(1, range(3))
    entry = decode(bench.entries[-1], type=Entry)
    for size in range(1, len(entry.runs)):
        with pytest.raises(ValueError, match="malformed"):
            bench.follower.machine.apply(replace(entry, runs=entry.runs[:size]))
