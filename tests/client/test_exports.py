"""`verify` fails on any edit of an export, and passes every sound one."""

import base64
import copy
import json
import math

import msgspec
import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.errors import Invalid
from tallyhouse.model.export import export, verify
from tallyhouse.model.seal import LISTED_NAMES, Detail, KeptValues, TagSeats, digest_of
from tests.model.test_explain import exported, sealed


def line_of(job, seal=None):
    (detail,) = job.details([1])
    record = seal or job.seal(1).record
    return json.loads(msgspec.json.encode(export(record, job.spec.aggregate, detail)))


def graded(crew, aggregate, answers):
    crew.hire(lambda task, number: answers[task.seat], len(answers))
    job = crew.job(aggregate, fanout=len(answers), quorum=1, keep_values=True)
    job.submit(0).result(20)
    return job


def leaves(value, path=()):
    if isinstance(value, dict | list):
        for step, member in value.items() if isinstance(value, dict) else enumerate(value):
            yield from leaves(member, (*path, step))
    else:
        yield path, value


def edited(line, path, value):
    part = line = copy.deepcopy(line)
    for step in path[:-1]:
        part = part[step]
    part[path[-1]] = value
    return line


def test_a_change_to_any_field_fails(crew):
    aggregate = {"h": th.Histogram([0, 5, 10]), "s": th.Stats(hi=20), "c": th.Collect(), "t": th.TopK(1)}
    answers = [{"h": n, "s": n, "c": True, "t": th.Scored(n, "item")} for n in (1, 2)]
    line = line_of(graded(crew, aggregate, answers))
    assert verify(line) == ["digest", "contributors", "result"]
    for path, value in leaves(line):
        other = (
            int(value)
            if isinstance(value, bool)
            else "1" + value
            if isinstance(value, str)
            else (value or 0) + 1
        )
        with pytest.raises(Invalid):
            verify(edited(line, path, other))
    for name in line:
        with pytest.raises(Invalid):
            verify({each: line[each] for each in line if each != name})
    with pytest.raises(Invalid, match="`unchecked_value` is not in the sealed record"):
        verify(line | {"unchecked_value": 9})


@pytest.mark.parametrize("keep_values", [False, True])
def test_a_workers_name_is_covered_though_the_result_names_nobody(crew, keep_values):
    crew.hire(lambda task, number: 1, 2)
    job = crew.job(th.Sum(), fanout=2, quorum=1, deadline=20, keep_values=keep_values)
    job.submit(0).result(20)
    line = line_of(job)
    first, second = line["contributors"]
    assert {first["worker"], second["worker"]} == {"w0", "w1"} and "contributors" in verify(line)
    for name in "another", first["id"], second["worker"]:
        with pytest.raises(Invalid, match="names do not have their hash"):
            verify(edited(line, ("contributors", 0, "worker"), name))


@pytest.mark.slow
def test_a_name_is_covered_in_a_large_round(crew):
    crew.hire(lambda task, number: 1, LISTED_NAMES + 1)
    job = crew.job(th.Sum(), fanout=LISTED_NAMES + 1, quorum=1, floor=1, deadline=60)
    assert job.submit(0).result(90).status == "complete"
    line = line_of(job)
    assert "contributors" in verify(line)
    with pytest.raises(Invalid, match="names do not have their hash"):
        verify(edited(line, ("contributors", 0, "worker"), "another"))


def test_edges_changed_in_the_value_and_the_aggregate_fail(crew):
    line = line_of(graded(crew, th.Histogram([0, 5, 10]), [1]))
    line["value"]["edges"] = line["aggregate"]["edges"] = [0.0, 2.0, 10.0]
    with pytest.raises(Invalid, match="`aggregate` is not the one"):
        verify(line)


def test_values_that_change_places_fail_though_their_sum_is_the_same(crew):
    job = graded(crew, th.Sum(), [1, 2])
    (detail,) = job.details([1])
    kinds, words = detail.values.kinds, detail.values.words
    swapped = Detail(detail.packed, KeptValues(kinds, words[8:] + words[:8], []), detail.names)
    with pytest.raises(Invalid, match="values do not have their hash"):
        verify(json.loads(msgspec.json.encode(export(job.seal(1).record, th.Sum(), swapped))))


def test_ties_between_nans_verify_also_as_earlier_releases_exported_them(crew):
    items = [{"gain": -0.5}, {"gain": math.copysign(math.nan, -1)}]
    job = graded(crew, {"best": th.TopK(1)}, [{"best": th.Scored(1, item)} for item in items])
    assert "result" in verify(line_of(job))
    old = replace(job.seal(1).record, aggregate_hash=None, values_hash=None, names_hash=None)
    line = line_of(job, replace(old, digest=digest_of(old)))
    del line["kept"]
    assert "result" in verify(line)
    with pytest.raises(Invalid, match="do not combine"):
        verify(edited(line, ("contributors", 0, "value", "best", "$scored", "item"), "another"))


def test_a_round_that_gave_up_on_unknown_seats_verifies():
    seal = sealed(fresh=5, owed=5, unknown=5, quorum=9, status="partial", closed_by="exhausted")
    assert verify(exported(seal)) == ["digest"]


def test_a_seal_cannot_pass_for_an_older_one():
    seal = sealed(unoffered=10, aggregate_hash=th.Sum().digest)
    record = base64.b64encode(msgspec.msgpack.encode(replace(seal, aggregate_hash=None))).decode()
    with pytest.raises(Invalid, match="does not have its digest"):
        verify(exported(seal) | {"record": record})


TAG = TagSeats(seats=1, floor=1, fresh=0, owed=0, silent=0, failed=0, unoffered=1, eligible=0)


@pytest.mark.parametrize(
    ("fields", "digest"),
    [
        ({"version": None, "sealed_at": None}, "c0b37974934f6655"),
        ({}, "644d93d83928aa47"),
        ({"needs": ("gpu",)}, "4bdb91c68aa6fb2e"),
        ({"needs": (), "panel": {"a": TAG}}, "0b567d466a25c2e9"),
        ({"needs": (), "cancelled": True}, "0c9b79a4b15eb339"),
    ],
)
def test_seals_of_earlier_formats_keep_their_digests(fields, digest):
    assert sealed(unoffered=10, **fields).digest.hex()[:16] == digest


def test_an_aggregate_keeps_its_hash():
    assert th.Histogram([0, 5, 10]).digest.hex() == "4c1a63c9b42c0f96bc894805d4cb9948"
