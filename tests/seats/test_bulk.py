"""Rounds that are submitted, opened and sealed in bulk leave what they would one at a time."""

from collections import Counter

import pytest
from msgspec.structs import asdict, replace

from tallyhouse import limits, values
from tallyhouse.aggregates import Collect, Histogram, Stats, Sum, Vote
from tallyhouse.gateway.seating.claims import Claims
from tallyhouse.model.question import hash_of_input
from tallyhouse.model.seal import digest_of
from tallyhouse.rounds import abridging
from tallyhouse.rounds.leading import pace
from tallyhouse.rounds.leading.closing import stencil
from tallyhouse.rounds.replicated import records, settling, snapshot
from tallyhouse.rounds.replicated.bulk import openings, submits
from tallyhouse.rounds.replicated.entry import FORMAT, CheckedSubmit, Entry, Open
from tallyhouse.rounds.replicated.keeping.retention import Retention
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.shard import Shard
from tallyhouse.wire.calls import ChangeJob, CreateJob, Submit
from tallyhouse.wire.history import one_by_one
from tallyhouse.wire.mesh import Claim
from tests.rounds.bench import new_shard, spec_of
from tests.seats.bench import Bench
from tests.seats.test_bundles import answer, submit, with_rounds


def call(number, **fields):
    data = fields.pop("input", values.encode(number))
    usual = {"key": f"k{number}", "request": b"%d" % number, "input_hash": hash_of_input(data)}
    return Submit(job=1, input=data, **usual | fields)


def machine_after(*commands, **fields):
    machine = Machine()
    machine.apply(
        Entry(FORMAT, 1.0, commands=[CreateJob(job=1, name="j", spec=spec_of(**fields)), *commands])
    )
    return machine


def state_of(machine):
    counts = (
        machine.jobs.held.total,
        machine.jobs.unopened_bytes,
        machine.seats_held,
        machine.open_specs.seats,
    )
    return counts, dict(machine.jobs), machine.rounds, list(machine.open), machine.records


@pytest.mark.parametrize(
    ("before", "shared", "odd", "is_bulk"),
    [
        ([], {}, {}, True),
        ([], {"owner": b"me", "version": "v", "meta": {"a": "b"}, "seen": 0}, {}, True),
        ([ChangeJob(job=1, cancel=["other"])], {"seen": 0}, {}, True),
        ([ChangeJob(job=1, cancel=["k3"])], {"seen": 0}, {}, False),
        ([ChangeJob(job=1, cancel=True)], {"seen": 0}, {}, False),
        ([ChangeJob(job=1, state="closed")], {}, {}, False),
        ([ChangeJob(job=1, state="deleted")], {}, {}, False),
        ([CheckedSubmit(call(3), 0)], {}, {}, False),
        ([CheckedSubmit(call(n), 0) for n in range(10, 15)], {}, {}, False),
        ([], {"after": 0}, {}, False),
        ([], {}, {"key": "a\nb"}, False),
        ([], {}, {"key": "k" * 201}, False),
        ([], {}, {"request": bytes(65)}, False),
        ([], {}, {"input": values.encode(bytes(limits.INPUT_BYTES))}, False),
    ],
)
def test_a_batch_of_new_keys_is_answered_as_its_submits_would_be(monkeypatch, before, shared, odd, is_bulk):
    monkeypatch.setattr(limits, "QUEUED_INPUTS", 10)
    calls = [call(number, **shared | (odd if number == 4 else {})) for number in range(1, 8)]
    batch = submits.in_columns(CheckedSubmit(calls[0], 0, may_spool=True), calls)
    together, apart = machine_after(*before), machine_after(*before)
    assert submits.all_fit(together.jobs, batch, records.key_labels(batch.keys)) == is_bulk
    [answers] = together.apply(Entry(FORMAT, 2.0, commands=[batch]))
    singles = [CheckedSubmit(each, 0, may_spool=True) for each in calls]
    assert repr(answers) == repr(apart.apply(Entry(FORMAT, 2.0, commands=singles)))
    assert state_of(together) == state_of(apart)


@pytest.mark.parametrize("odd", [{"key": None}, {"input_hash": b""}, {"replace": True}, {"owner": b"o"}])
def test_unlike_submits_make_no_batch(odd):
    assert submits.in_columns(CheckedSubmit(call(1), 0), [call(1), call(2, **odd)]) is None


@pytest.mark.parametrize("odd", [{}, {"key": None}, {"version": "v2"}])
@pytest.mark.parametrize("fields", [{}, {"version": "v2"}, {"keep_inputs": True}, {"keep_values": True}])
def test_rounds_that_open_together_are_as_those_that_open_alone(monkeypatch, odd, fields):
    def opened():
        calls = [call(number, **odd if number == 3 else {}) for number in range(1, 8)]
        machine = machine_after(*(CheckedSubmit(each, 0) for each in calls), **fields)
        machine.apply(Entry(FORMAT, 2.0, opens=[Open(1, 2.0, 9, "v1")] * 6))
        return state_of(machine), machine.just_opened, machine.trailed

    together = opened()
    monkeypatch.setattr(openings, "LEAST_ROUNDS", 1000)
    assert opened() == together


def rounds_of(record):
    if records.is_key(record.key):
        return [records.label_decoder.decode(record.body).round]
    if records.is_order(record.key):
        return records.order_decoder.decode(record.body)
    return [records.round_of(record)]


def without_times(record):
    if records.is_key(record.key):
        return replace(records.label_decoder.decode(record.body), expires=0)
    if record.key[4:5] == b"d":
        detail = records.detail_decoder.decode(record.body)
        return replace(detail, refusal=detail.refusal[0])
    return record.body


@pytest.mark.parametrize(
    ("aggregate", "answers"),
    [
        (Sum(), (1, -2, 3)),
        (Sum(), (0.1, 2, 1 << 70)),
        (Stats(), (0.5, 2, -0.0)),
        (Histogram([0, 1, 2]), (0.5, 2.0, 1.0)),
        (Vote(["é", "z", "a", "Z"]), "zéz"),
        (Vote(), ("b", "", "\U0001f600")),
        (Vote(), ("\uffff", "ab", "\U0001f600")),
        (Collect(), (1, "a", 2.5)),
    ],
)
@pytest.mark.parametrize(
    "fields", [{}, {"keep": 100.0, "late": "refuse", "late_window": 0.0}, {"keep_values": True}]
)
def test_runs_of_seals_leave_what_single_seals_would(monkeypatch, aggregate, answers, fields):
    def left():
        follower, apply = new_shard(), Shard.apply
        with monkeypatch.context() as patch:
            patch.setattr(Shard, "apply", lambda self, *given: (apply(self, *given), apply(follower, *given)))
            bench, workers = with_rounds(30, "abc", aggregate=aggregate, **fields)
            for worker, value in zip(workers, answers, strict=True):
                worker.value = value
                worker.tasks.sort(key=lambda task: -task.round)
            for tasks in slice(10, 20), slice(20, 30), slice(8):
                answer(bench, workers, tasks)
        shard = bench.shards[1]
        states = [(each.machine.records, bytes(each.snapshot()())) for each in (shard, follower)]
        assert len(bench.seals) == 28 and states[0] == states[1]
        assert all(seal.digest == digest_of(seal) for seal in bench.seals)
        machine = snapshot.restore(states[0][1])
        machine.apply(Entry(FORMAT, machine.clock + 4))
        assert list(machine.rounds) == list(machine.open) and not machine.retiring_runs
        stored = {record.key: record for record in one_by_one(shard.machine.records + machine.records)}
        rounds = {key: replace(each, place=0) for key, each in shard.machine.rounds.items()}
        assert sorted(each.place for each in shard.machine.rounds.values()) == [0, *range(29)]
        job = replace(machine.jobs[1], recent=sorted(machine.jobs[1].recent))
        state = asdict(job), state_of(shard.machine)[0], rounds, shard.seal_totals
        return stored, state, shard.counters, bench.seals, Retention(machine)

    in_runs, state, counters, _, retention = left()
    for module, least in (settling, "LONG_RUN"), (stencil, "LEAST_SEALS"), (abridging, "MANY_ROUNDS"):
        monkeypatch.setattr(module, least, 1000)
    monkeypatch.setattr(type(aggregate), "combine_few", lambda *_: None)
    singly, *rest = left()
    assert state == rest[0]
    assert counters == pytest.approx(rest[1]) and in_runs.keys() == singly.keys()
    for key, record in singly.items():
        assert without_times(in_runs[key]) == without_times(record)
        assert in_runs[key].expires == pytest.approx(record.expires, abs=65)  # a deadline, if out of order
    for seal in rest[2]:
        in_order_at = max(each.started + each.elapsed for each in rest[2] if each.round <= seal.round)
        for record in [each for each in in_runs.values() if seal.round in rounds_of(each)]:
            keep_s = fields.get("keep", 86_400 if record.key[4:5] == b"d" else 1e99)
            assert retention.expiry(record) >= in_order_at + keep_s - 1e-9
        kept_from = in_order_at if seal.round <= 20 else seal.started + seal.deadline
        expiry = retention.expiry(in_runs[records.seal_key(1, seal.round)])
        assert expiry >= kept_from + fields.get("keep", 1e99) - 1e-9


def test_a_stencil_takes_any_text_and_leaves_a_gap_for_each_field():
    bench, workers = with_rounds(8, aggregate=Vote())
    bench.shards[1].leader.command(ChangeJob(job=1, name="100%b %s"), id)
    bench.run(0.1)
    for worker in workers:
        worker.value = "%b%"
    answer(bench, workers)
    assert [(seal.job, seal.digest) for seal in bench.seals] == [
        ("100%b %s", digest_of(s)) for s in bench.seals
    ]
    assert sorted(seal.key for seal in bench.seals) == [f"k{number}" for number in range(1, 9)]


@pytest.mark.parametrize(("work_s", "pace_s"), [(0.01, pace.STREAM_PACE_S), (1.0, pace.PACE_S)])
def test_only_a_stream_of_brief_rounds_quickens_a_busy_shards_pace(monkeypatch, work_s, pace_s):
    monkeypatch.setattr(pace, "BUSY_RESULTS", 1)
    bench = Bench(deadline=60)
    bench.hire("aaa", slots=100, work_s=work_s)
    submit(bench, range(1, 101))
    bench.run(1)
    for number in range(101, 1001):
        bench.shards[1].leader.command(CheckedSubmit(call(number), 1 << 30), id)
    bench.run(0.15)
    assert bench.nodes["a"].gateway.sessions[1].pace == pace_s


def test_rounds_open_in_bulk_beside_their_own_seats_that_wait(monkeypatch):
    bench, _ = with_rounds(1)
    claims = [Claim(bench.shards[1].machine.jobs[1].spec.need, 0)]
    monkeypatch.setattr(Claims, "strongest", lambda *_: claims)
    bench.run(0.5)
    submit(bench, range(2, 602))
    assert max(Counter(each.started for each in bench.shards[1].machine.open.values()).values()) > 200


def test_seals_in_bulk_yield_to_results_that_wait():
    bench, workers = with_rounds(4000, "abc")
    for worker in workers:
        worker.tasks.sort(key=lambda task: task.round)
    bench.shards[1].leader._paused_until = bench.now + 2.5
    for start in range(0, 4000, 1000):
        answer(bench, workers, slice(start, start + 1000))
    bench.run(1)
    first, *_ = sizes = Counter(round(seal.started + seal.elapsed, 4) for seal in bench.seals).values()
    assert len(bench.seals) == 4000 and first < 300 and max(sizes) >= 800
