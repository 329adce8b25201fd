"""Limits that updates, long windows for late work and restores must not get past."""

import pytest
from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.errors import Overloaded
from tallyhouse.model.outcome import Code
from tallyhouse.rounds.replicated import machine, settling, snapshot
from tallyhouse.rounds.replicated.state import Queued
from tallyhouse.wire.calls import ChangeJob, CreateJob
from tests.rounds.bench import Bench, spec_of


@pytest.mark.parametrize("is_in_flight", [False, True])
def test_updates_that_come_together_share_the_seats_a_second(is_in_flight):
    bench = Bench()
    bench.command(CreateJob(job=2, name="other", spec=bench.spec))
    leader, large = bench.shard.leader, {"fanout": 40_000, "every": 0.1}
    leader.check_room(1, spec_of(**large))
    leader.command(ChangeJob(job=1, client=b"c", serial=1, spec=large), lambda answer: None)
    entry = bench.shard.propose(bench.now + 1) if is_in_flight else None
    assert bool(entry) == is_in_flight
    with pytest.raises(Overloaded, match="seats a second"):
        leader.check_room(2, spec_of(**large))


def test_an_update_that_is_refused_keeps_no_room():
    bench, large = Bench(), {"fanout": 40_000, "every": 0.1}
    bench.change(state="closed")
    bench.shard.leader.check_room(1, spec_of(**large))
    assert isinstance(bench.change(spec=large), Exception)
    bench.shard.leader.check_room(2, spec_of(**large))


def test_an_update_that_never_reaches_the_log_keeps_no_room():
    leader, large = Bench().shard.leader, spec_of(fanout=40_000, every=0.1)
    leader.check_room(1, large)
    leader.check_room(2, large)
    leader.command(CreateJob(job=2, name="other", spec=large), lambda answer: None)
    with pytest.raises(Overloaded, match="seats a second"):
        leader.check_room(1, large)


def test_a_periodic_job_skips_starts_while_too_many_rounds_wait_for_late_work(monkeypatch):
    monkeypatch.setattr(limits, "SEALED_ROUNDS", 50)
    bench = Bench(input=0, every=0.01, deadline=0.02, late_window=3600)
    bench.run(2)
    jobs = bench.follower.machine.jobs
    assert 50 <= len(bench.follower.machine.rounds) < 60 and jobs[1].skipped > 100
    assert "shorten late_window" in jobs.standing_refusal(jobs[1])


def test_a_periodic_job_that_can_have_no_late_work_keeps_few_rounds_and_skips_none(monkeypatch):
    monkeypatch.setattr(settling, "MANY_ROUNDS", 10)
    monkeypatch.setattr(limits, "SEALED_ROUNDS", 80)
    bench = Bench(input=0, every=0.05, deadline=0.05, late_window=3600, late="refuse")
    bench.run(10)
    job = bench.follower.machine.jobs[1]
    assert job.sealed > 190 and not job.skipped and len(bench.follower.machine.rounds) < 80


def straggling(monkeypatch, late_seats):
    """For 100 periods, eight of ten seats are fresh, and these come in the next round."""
    monkeypatch.setattr(settling, "MANY_ROUNDS", 5)
    monkeypatch.setattr(settling, "REVIEW_S", 1)
    monkeypatch.setattr(limits, "SEALED_ROUNDS", 40)
    bench = Bench(input=0, every=0.2, deadline=0.2, late_window=3600)
    job = bench.follower.machine.jobs[1]
    while bench.now < 20:
        if (number := job.opened) > job.sealed:
            if number > 1 and late_seats:
                bench.send(number - 1, late_seats)
            bench.send(number, range(8))
        bench.run(0.01)
    return bench, job


def test_a_periodic_job_whose_stragglers_answer_late_keeps_few_rounds_and_skips_none(monkeypatch):
    bench, job = straggling(monkeypatch, [8, 9])
    assert job.sealed > 90 and not job.skipped and len(bench.follower.machine.rounds) < 15
    assert bench.recall(50, [7, 9]) == [50, 51]
    assert bench.recall(50, [9], worker=7) == [Code.SEAT_TAKEN]


def test_a_round_with_a_seat_unanswered_stays_until_its_job_is_deleted(monkeypatch):
    bench, job = straggling(monkeypatch, [8])
    assert job.retired == 0 and snapshot.restore(snapshot.capture(bench.follower.machine)()).rounds
    bench.change(state="deleted")
    bench.run(1)
    assert not bench.follower.machine.rounds


@pytest.mark.parametrize("fields", [{"fanout": 5000}, {"fanout": 0, "panel": {"x": 4999, "y": 1}}])
def test_a_restored_round_gets_no_more_seats_than_its_input_allows(fields):
    """The job's fan-out was raised while the round was open, and then it was backed up."""
    state = machine.Machine()
    state.jobs.create(CreateJob(job=1, name="job", spec=spec_of(**fields)), 0.0)
    state.jobs[1].queue = [Queued(bytes(size), None, b"", input_hash=b"h") for size in (limits.MIB, 10)]
    state.apply(machine.Entry(4, 1.0, opens=[machine.Open(1, 1.0, 0)] * 2))
    large, small = state.open.values()
    assert 250 < large.spec.fanout <= 256 and small.spec.fanout == 5000
    assert replace(large.spec, fanout=small.spec.fanout, panel=small.spec.panel) == small.spec
    assert snapshot.restore(snapshot.capture(state)()).seats_held == large.spec.fanout + 5000
