"""No step of a leader goes through a job's open rounds, which would outlast an election."""

import gc
import sys

import pytest

from tallyhouse import values
from tallyhouse.rounds.leading.open_rounds import ENTRY_TOUCHES
from tallyhouse.rounds.replicated import cancels
from tallyhouse.rounds.replicated.entry import CheckedSubmit, decode_entry
from tallyhouse.wire.calls import ChangeJob, CreateJob, Submit
from tests.rounds.bench import Bench


def with_open_rounds(count):
    bench = Bench(deadline=600, workers=100)
    for number in range(count):
        call = Submit(job=1, input=values.encode(number), request=b"%d" % number, key=str(number))
        bench.shard.leader.command(CheckedSubmit(call, 0), id)
        bench.run(0.03 if number % 200 == 199 else 0)
    bench.run(2)
    assert len(bench.shard.machine.open) == count
    return bench


def lines_run(step):
    def trace(frame, event, argument):
        events.append(event)
        return trace

    events, before = [], sys.gettrace()
    sys.settrace(trace)
    try:
        step()
    finally:
        sys.settrace(before)
    return len(events)


def change(bench):
    bench.shard.leader.command(ChangeJob(job=1, client=b"c", serial=1, spec={"weight": 2}), id)
    bench.run(0.05)


STEPS = {
    "a while with no news": lambda bench: bench.run(0.2),
    "a change of the job": change,
    "the start of a snapshot": lambda bench: bench.shard.snapshot(),
    "a new leader": lambda bench: bench.shard.lead(2, bench.now),
}


def test_a_cancel_of_them_all_is_acted_on_a_part_at_a_time():
    bench = with_open_rounds(1000)
    before = len(bench.entries)
    bench.change(cancel=True, running=True)
    bench.run(0.5)
    assert len(bench.seals) == 1000
    assert max(len(decode_entry(entry).seals) for entry in bench.entries[before:]) == ENTRY_TOUCHES


@pytest.mark.parametrize("fields", [{"cancel": True, "running": True}, {"state": "deleted"}])
def test_stopping_them_all_takes_several_entries_and_outlasts_a_snapshot_and_a_leader(monkeypatch, fields):
    monkeypatch.setattr(cancels, "ENTRY_STOPS", 30)
    bench = with_open_rounds(400)
    bench.change(**fields)
    assert 250 < sum(not each.stopped_with for each in bench.shard.machine.open.values()) < 400
    bench.shard.follow(bench.now)
    bench.shard.restore(bench.follower.snapshot()(), bench.now)
    bench.elect(2)
    bench.run(1)
    assert [seal.closed_by for seal in bench.seals] == ["cancelled"] * 400
    assert not bench.shard.machine.jobs.stops and not bench.follower.is_corrupt


def test_a_cancel_of_some_keys_goes_straight_to_their_rounds(monkeypatch):
    monkeypatch.setattr(cancels, "ENTRY_STOPS", 30)
    bench = with_open_rounds(400)
    bench.change(cancel=["7", "398", "399", "none"], running=True, until=399)
    assert not bench.shard.machine.jobs.stops
    bench.run(0.1)
    assert [seal.key for seal in bench.seals] == ["7", "398"]


def test_a_snapshot_keeps_the_order_in_which_jobs_opened_their_rounds():
    bench = Bench(deadline=600, workers=100)
    bench.command(CreateJob(job=2, name="other", spec=bench.spec))
    for number, job in enumerate([2, 1, 2, 1]):
        bench.command(CheckedSubmit(Submit(job=job, input=values.encode(0), request=b"%d" % number), 0))
    bench.follower.restore(bench.shard.snapshot()(), bench.now)
    assert [key >> 32 for key in bench.follower.machine.open] == [2, 1, 2, 1]


def test_a_step_is_no_longer_with_ten_times_the_open_rounds():
    few, many = with_open_rounds(400), with_open_rounds(4000)
    for name, step in STEPS.items():
        assert lines_run(lambda: step(many)) < 1.5 * lines_run(lambda: step(few)), name  # noqa: B023


@pytest.mark.slow
def test_an_open_round_adds_few_objects_to_a_full_collection():
    gc.freeze()  # what other tests have left
    try:
        bench = with_open_rounds(65_536)
        gc.collect()
        assert len(gc.get_objects()) < 7 * len(bench.shard.machine.open)  # for a leader and a follower
    finally:
        gc.unfreeze()
