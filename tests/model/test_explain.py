"""What explanations and exports say of seals, including those that a cluster gives only under faults."""

import json

import msgspec
import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse import values
from tallyhouse.errors import Invalid
from tallyhouse.model.explaining.explain import explain
from tallyhouse.model.export import export, verify
from tallyhouse.model.job import JobSpec
from tallyhouse.model.seal import SEAT_STATES, SealRecord, digest_of

SPEC = JobSpec(handler="grade", aggregate=th.Sum(), fanout=10, deadline=2, version="3")


def sealed(**fields):
    """A short round of ten seats that closed at its deadline, unless `fields` say otherwise."""
    seats = {state: fields.get(state, 0) for state in SEAT_STATES}
    usual = {
        "cluster": "c", "job": "j", "job_id": 1, "round": 1, "key": "essay-7", "question": b"",
        "status": "short", "closed_by": "deadline", "fanout": 10, "floor": 5, "quorum": 5, "late": 0,
        "started": 0.0, "elapsed": 2.0, "deadline": 2.0, "skipped": 0, "eligible": 30, "arrivals": [],
        "zones": {"": list(seats.values())}, "failures": {}, "errors": [], "result": values.encode(1),
        "names": {}, "contributors": b"", "version": "2", "sealed_at": 86_400.5,
    }  # fmt: skip
    seal = SealRecord(**usual | seats | fields)
    return replace(seal, digest=digest_of(seal))


def exported(seal):
    return json.loads(msgspec.json.encode(export(seal, SPEC.aggregate, None)))


def test_owed_seats_are_told_apart_and_the_largest_group_comes_first():
    told = explain(sealed(fresh=1, owed=9, waiting=5, unknown=3), SPEC)
    assert (told.running, told.waiting, told.unknown, told.seats["owed"]) == (1, 5, 3, 9)
    starts = ["5 seats still waiting for a free slot", "3 seats unknown", "1 seat still running"]
    assert all(cause.startswith(start) for cause, start in zip(told.causes, starts, strict=True))


@pytest.mark.parametrize(
    "owed", [{"waiting": 10}, {"unknown": 10}, {"waiting": 8}, {"unknown": 8}, {"retried": 8}, {}]
)
def test_the_handler_is_blamed_only_when_every_owed_seat_ran_from_the_start(owed):
    causes = " ".join(explain(sealed(owed=10, **owed), SPEC).causes)
    assert ("handler" in causes) == ("slower" in causes) == (not owed)


@pytest.mark.parametrize(
    ("fields", "told"),
    [
        ({"silent": 10, "retried": 10}, "kept dying, and 10 seats went to more"),
        ({"silent": 4, "owed": 6, "unknown": 6, "retried": 7}, "kept dying"),
        ({"silent": 3, "unoffered": 7, "eligible": 3}, "kept dying."),
        ({"failed": 10, "failures": {"handler_error": 10}, "retried": 10}, "kept failing"),
        (
            {"failed": 10, "retried": 10, "errors": ["ran past the job's task_timeout"]},
            "kept running past task_timeout",
        ),
        ({"owed": 10, "unknown": 10, "retried": 10}, "were lost or failed on every seat"),
        ({"owed": 10, "unknown": 8, "retried": 10}, "were lost or failed on every seat"),
    ],
)
def test_an_input_whose_workers_keep_dying_or_failing_is_named_first(fields, told):
    assert f"this input (key 'essay-7') {told}" in explain(sealed(**fields), SPEC).causes[0]


@pytest.mark.parametrize(
    "fields",
    [
        {"fresh": 4, "silent": 6, "retried": 2},
        {"fresh": 5, "silent": 5, "retried": 6, "status": "complete"},
        {"owed": 10, "unknown": 10, "retried": 9},
        {"owed": 8, "silent": 2},
    ],
)
def test_an_input_that_others_answered_or_survived_is_not_blamed(fields):
    assert "input" not in str(explain(sealed(**fields), SPEC))


@pytest.mark.parametrize(
    ("fields", "told", "untold"),
    [
        ({"fresh": 4, "unoffered": 6}, "does not say why", "benched"),
        (
            {"fresh": 4, "unoffered": 6, "benched": 26},
            "26 matching workers could take no seat",
            "Add workers",
        ),
        ({"fresh": 4, "unoffered": 6, "eligible": 4}, "Add workers", "benched"),
        ({"owed": 4, "unoffered": 6, "eligible": 4}, "whether the handler hangs", "Add workers"),
        ({"owed": 10, "waiting": 10}, "waiting for a free slot", "Add workers"),
        ({"fresh": 1, "owed": 9, "waiting": 9, "stuck": 29}, "past their deadlines", "Add workers"),
    ],
)
def test_a_cause_is_stated_only_from_what_the_seal_records(fields, told, untold):
    text = str(explain(sealed(**fields), SPEC))
    assert told in text and untold not in text


def test_the_version_is_the_seals_own_and_not_the_jobs_latest():
    text = str(explain(sealed(unoffered=10, eligible=0), SPEC))
    assert "used version '2'" in text and "at version '2'" in text and "'3'" not in text
    assert "sealed at 1970-01-02 00:00:00 UTC" in text


def test_an_export_shows_and_checks_each_fact_of_the_seal():
    line = exported(sealed(fresh=1, owed=9, waiting=5, unknown=3))
    facts = {"waiting": 5, "unknown": 3, "version": "2", "closed_by": "deadline", "sealed_at": 86_400.5}
    assert facts.items() <= line.items() and verify(line) == ["digest"]
    for name in facts:
        with pytest.raises(Invalid, match=f"`{name}` differs from the sealed record: 0, not"):
            verify(line | {name: 0})
    assert verify({name: line[name] for name in line.keys() - facts.keys()}) == ["digest"]


@pytest.mark.parametrize(
    ("fields", "told"),
    [
        ({"owed": 9}, "do not add up"),
        ({"owed": 4, "silent": 6, "waiting": 3, "unknown": 2}, "not among the owed"),
        ({"owed": 10, "closed_by": "exhausted"}, "exhausted while seats were owed"),
        ({"fresh": 4, "silent": 6, "quorum": 4, "status": "complete"}, "quorum does not fit"),
        ({"fresh": 6, "owed": 4, "waiting": 4, "quorum": 9, "status": "complete"}, "make it partial"),
    ],
)
def test_a_seal_whose_counts_contradict_it_does_not_verify(fields, told):
    with pytest.raises(Invalid, match=told):
        verify(exported(sealed(**fields)))
