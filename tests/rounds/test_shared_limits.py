"""No job's calls or rounds hold up its shard, or its own later rounds."""

import sys

import pytest
from msgspec import Raw
from msgspec.msgpack import encode

from tallyhouse import limits, values
from tallyhouse.errors import Overloaded
from tallyhouse.model.outcome import Code
from tallyhouse.rounds.leading.starting import capacity
from tallyhouse.rounds.leading.tending import ENTRY_BYTES
from tallyhouse.rounds.replicated.entry import CheckedSubmit, Entry
from tallyhouse.wire.calls import ChangeJob, CreateJob, Submit
from tallyhouse.wire.mesh import round_key
from tests.rounds.bench import Bench, new_shard


def burst(bench, commands):
    """The entries that they went into."""
    answers, before = [], len(bench.entries)
    for command in commands:
        bench.shard.leader.command(command, answers.append)
    bench.run(1)
    assert len(answers) == len(commands)
    return bench.entries[before:]


def cancels(count, keys):
    return [ChangeJob(job=1, client=bytes([n]), serial=1, cancel=keys) for n in range(count)]


def test_a_burst_of_large_cancels_makes_no_large_entry():
    entries = burst(Bench(), cancels(12, [f"{n:200}" for n in range(9000)]))
    assert max(map(len, entries)) < ENTRY_BYTES + limits.CALL_BYTES


def test_a_burst_of_small_cancels_on_a_full_queue_is_spread_over_entries():
    bench = Bench()
    bench.change(state="paused")
    calls = [Submit(job=1, input=b"\0", request=b"r", key=str(n)) for n in range(limits.QUEUED_INPUTS)]
    burst(bench, [CheckedSubmit(call, 0) for call in calls])
    assert len(burst(bench, cancels(100, ["none"]))) >= 20


def test_settings_that_an_earlier_release_logged_nested_to_the_limit_are_replayed():
    nested = Raw(b"\x91" * sys.getrecursionlimit() + b"\0")
    change = ChangeJob(job=1, client=b"c", serial=1, spec={"needs": nested})
    shard = new_shard()
    shard.apply(encode(Entry(3, 1.0, commands=[change])), 0.0)
    assert shard.machine.clock == 1.0


@pytest.fixture
def crowded(monkeypatch):
    """Job 1 would fill the shard with sealed rounds that wait for late work."""
    monkeypatch.setattr(capacity, "SEATS_HELD", 1000)
    bench = Bench(deadline=0.05, late_window=3600)
    burst(bench, [bench.submission() for _ in range(200)])
    bench.run(3)
    return bench


def test_the_job_that_holds_the_seats_is_the_one_that_waits(crowded):
    crowded.command(CreateJob(job=2, name="other", spec=crowded.spec))
    crowded.command(CheckedSubmit(Submit(job=2, input=values.encode(0), request=b"r"), 0))
    jobs, leader = crowded.shard.machine.jobs, crowded.shard.leader
    assert (jobs[1].opened, jobs[2].opened) == (51, 1)
    assert "holds 510 seats" in leader.why_blocked(jobs[1]) and not leader.why_blocked(jobs[2])


def test_rounds_that_no_worker_had_hold_no_seats_for_late_work(monkeypatch):
    monkeypatch.setattr(capacity, "SEATS_HELD", 1000)
    bench = Bench(workers=0, deadline=0.05, late_window=3600)
    burst(bench, [bench.submission() for _ in range(150)])
    bench.run(15)
    assert [seal.unoffered for seal in bench.seals] == [10] * 150
    assert bench.follower.machine.seats_held == 0


def test_deleting_a_job_frees_its_seats(crowded):
    crowded.change(state="deleted")
    crowded.run(1.5)
    assert crowded.follower.machine.seats_held == 0
    assert crowded.recall(1, [0]) == [Code.JOB_CLOSED]


def test_a_round_that_waits_for_late_work_keeps_no_other_in_memory(monkeypatch):
    monkeypatch.setattr(limits, "SEALED_ROUNDS", 3)
    bench = Bench(late_window=3600)
    bench.send(bench.submit(), range(8))
    for number in range(2, 6):
        assert bench.submit(key=str(number)) == number
        bench.send(number, range(10))
        bench.run(4.5)
    assert list(bench.follower.machine.rounds) == [round_key(1, 1)]
    assert bench.send(1, [0]) + bench.send(2, [0]) + bench.recall(2, [0]) == [1, Code.RETIRED, 2]


def test_after_a_shorter_deadline_every_seal_is_within_the_one_that_it_states():
    bench = Bench(input=0, every=0.5, deadline=5)
    bench.change(spec={"deadline": 1})
    bench.run(8)
    assert bench.seals[0].deadline == 5 and bench.seals[-1].deadline == 1
    assert all(seal.elapsed < seal.deadline + 0.1 for seal in bench.seals)


def test_a_deleted_job_makes_room_for_another_at_once(monkeypatch):
    monkeypatch.setattr(limits, "JOBS", 1)
    bench = Bench()
    create = CreateJob(job=2, name="other", spec=bench.spec)
    assert isinstance(bench.command(create), Overloaded)
    bench.change(state="deleted")
    assert bench.command(create).id == 2


def test_a_shorter_deadline_holds_as_soon_as_the_rounds_with_the_longer_one_have_sealed():
    bench = Bench(deadline=30)
    bench.submit()
    bench.change(spec={"deadline": 1})
    bench.submit(), bench.submit()
    bench.send(1, range(10))
    bench.run(1.1)
    assert [seal.deadline for seal in bench.seals] == [30, 1, 1]


def test_tasks_are_told_the_shorter_deadline_while_rounds_overlap():
    bench = Bench(input=0, every=0.5, deadline=100)
    bench.change(spec={"deadline": 2})
    bench.run(3)
    bench.send(1, range(10))
    bench.run(5)
    told = [order.terms.due - order.terms.start for order in bench.fills if order.terms]
    assert told[0] == pytest.approx(100) and told[1:] == pytest.approx([2] * (len(told) - 1))
    assert len(told) > 10 and all(seal.elapsed < seal.deadline + 0.1 for seal in bench.seals)
    assert bench.seals[1].deadline > 2 and bench.seals[-1].deadline == 2


def test_a_round_that_waited_for_a_longer_one_counts_arrivals_by_the_deadline_that_it_states():
    bench = Bench(deadline=4)
    bench.submit()
    bench.change(spec={"deadline": 1})
    bench.submit()
    bench.run(0.7)
    bench.send(2, range(10))
    bench.run(4)
    first, second = bench.seals
    assert second.started + second.deadline == pytest.approx(first.started + 4)
    assert second.arrivals[3] == 10
