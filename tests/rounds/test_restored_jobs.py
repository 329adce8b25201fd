"""What a job does after a restore: with its open rounds, under a hold, and before its workers come."""

import pytest
from msgspec.msgpack import decode, encode

from tallyhouse import limits, values
from tallyhouse.errors import JobClosed
from tallyhouse.rounds.replicated.inputs import excuse_excess
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.rewind import make_backlog, put_back, rewound
from tallyhouse.rounds.replicated.state import Job, Queued
from tallyhouse.wire.mesh import round_key
from tests.rounds.bench import Bench, spec_of


def restored(opened, queued, *, paused=False, held=False, workers=10, version=None, **fields):
    """A new bench whose job is as a backup held it, with keys k1, k2 and so on."""
    old = Bench(deadline=60)
    for number in range(1, opened + queued + 1):
        if number == opened + 1:
            old.change(state="paused")
        submission = old.submission(number, key=f"k{number}")
        submission.call.version = version or submission.call.version
        old.command(submission)
    old.change(state="paused")
    machine = old.follower.machine
    assert machine.jobs[1].opened == opened
    bench = Bench(workers=workers, deadline=60, **fields)
    data = encode(rewound(machine, machine.jobs[1]))
    for shard in bench.shard, bench.follower:
        job = shard.machine.jobs[1] = decode(data, type=Job)
        put_back(job, {round_key(1, n): values.encode(n) for n in range(1, opened + queued + 1)})
        job.spec, job.state = bench.spec, "paused" if paused else "running"
        job.held = held
        make_backlog(job)
        shard.machine.jobs.recount()
    bench.elect(2)
    bench.run(4)
    return bench, bench.follower.machine.jobs[1]


@pytest.mark.parametrize("every", [None, 1])
def test_a_paused_jobs_open_rounds_are_asked_again_and_no_others(every):
    _, job = restored(3, 2, paused=True, every=every)
    assert (job.opened, len(job.queue), job.state) == (3, 2, "paused")


def test_neither_a_cancel_nor_a_close_abandons_a_round_that_was_open():
    bench, job = restored(2, 2, paused=True, workers=0)
    bench.change(cancel=True)
    bench.change(state="closed")
    assert [(each.key, each.is_withdrawn) for each in job.queue[:2]] == [("k1", False), ("k2", False)]
    bench.workers = 10
    bench.run(1)
    assert (job.opened, job.withdrawn, job.state) == (4, 2, "closed")


def test_a_hold_outlasts_a_close_and_abandons_nothing():
    bench, job = restored(1, 2, held=True)
    assert (job.opened, job.info(1).state) == (0, "paused")
    bench.change(state="closed")
    bench.run(1)
    assert (job.opened, len(job.queue), job.info(1).state) == (0, 3, "closed")
    bench.change(state="running")
    bench.run(1)
    assert (job.opened, job.state) == (3, "closed")
    assert isinstance(bench.change(state="running"), JobClosed)


def test_a_cancel_does_not_end_the_wait_for_workers():
    bench, job = restored(0, 3, workers=0)
    bench.change(cancel=["k1"])
    bench.run(4)
    assert (job.opened, len(job.queue)) == (1, 2)


def test_workers_of_another_version_do_not_end_the_wait():
    bench, job = restored(0, 3, version="v1")
    blocked = bench.shard.leader.why_blocked(job)
    assert job.opened == 0 and "restored" in blocked and "'v1'" in blocked and "10 with no version" in blocked


@pytest.mark.parametrize("way_out", [{"cancel": True}, {"spec": {"version": "*"}}], ids=["cancel", "update"])
def test_a_version_that_is_gone_does_not_hold_a_job_for_ever(way_out):
    bench, job = restored(2, 1, version="v1")
    assert job.opened == 0
    bench.change(**way_out)
    bench.run(1)
    assert job.opened >= 2 and not bench.shard.leader.why_blocked(job)


def test_a_later_input_for_a_served_version_does_not_end_the_wait():
    bench, job = restored(2, 1, version="v1")
    submission = bench.submission(4, key="k4")
    submission.call.version = None
    bench.command(submission)
    bench.run(30 + job.spec.deadline + 2)
    assert job.opened == 0 and not bench.seals


def test_inputs_past_the_limits_leave_room_for_other_jobs_and_count_down_to_nothing():
    machine, spec, data = Machine(), spec_of(fanout=1), bytes(limits.MIB)
    for number in 1, 2:
        machine.jobs[number] = Job(number, str(number), spec, spec, "running", None, 0.0)
    large, other = machine.jobs.values()
    large.queue = [Queued(data, None, b"r%d" % n) for n in range(300)]
    excuse_excess(machine.jobs.values())
    machine.jobs.recount()
    assert not machine.jobs.held.refusal(other, limits.MIB)
    while large.queue:
        machine.jobs.release(1, machine.jobs.next_inputs(large, 1)[0])
    assert machine.jobs.held.total == 0
