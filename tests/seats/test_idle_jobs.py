"""An idle job costs gateways and its leader nothing, and an old count of workers is never taken as whole."""

import sys
from collections import deque

import pytest
from msgspec.msgpack import encode

from tallyhouse.gateway.seating import recounts
from tallyhouse.rounds.leading.starting import watchlist
from tests.seats.bench import Bench, Node, counts

TAGS = [f"t{n}" for n in range(12)]
IDLE = {
    "versions": lambda job: {"version": f"old-{job}"},
    "handlers": lambda job: {"handler": f"old-{job}"},
    "met tags": lambda job: {"needs": tuple(tag for at, tag in enumerate(TAGS) if job >> at & 1)},
    "panels": lambda job: {"fanout": 0, "panel": dict.fromkeys([*TAGS[:2], f"old-{job}"], 1)},
    "daily": lambda job: {"version": f"old-{job}", "every": 86_400, "input": 0, "deadline": 0.1},
}


def add_jobs(bench, count, kind="met tags", **fields):
    for job in range(2, 2 + count):
        bench.job(job, **IDLE[kind](job) | fields)
    bench.run(0.5)


def keep_all_watched(monkeypatch):
    """As if each had work, and there were many more."""
    monkeypatch.setattr(watchlist, "SPARE_NEEDS", 10_000)
    monkeypatch.setattr(recounts, "RECOUNT_S", 0.02)


class Measured(deque):
    """A link that notes the size of each message."""

    def __init__(self, sizes):
        super().__init__()
        self.sizes = sizes

    def append(self, message):
        self.sizes.append(len(encode(message)))
        super().append(message)

    def __iadd__(self, messages):
        for message in messages:
            self.append(message)
        return self


def largest_step_and_message(monkeypatch, jobs, kind):
    """In calls of functions and in bytes, through a join, a new leader, and some rounds."""
    bench, steps, sizes, step = Bench(), [], [], Node.step

    def count_call(*_):
        steps[-1] += 1

    def counted(node, now):
        steps.append(0)
        sys.setprofile(count_call)
        try:
            step(node, now)
        finally:
            sys.setprofile(None)

    add_jobs(bench, jobs, kind)
    bench.run(watchlist.LINGER_S + 5 if kind == "daily" else 0)
    for node in bench.nodes.values():
        node.reports, node.updates = Measured(sizes), Measured(sizes)
    with monkeypatch.context() as patched:
        patched.setattr(Node, "step", counted)
        bench.hire("abc", work_s=0.05, tags=TAGS)
        bench.elect()
        bench.submit(3)
        bench.run(0.5)
    assert [seal.status for seal in bench.seals if seal.job_id == 1] == ["complete"] * 3
    return max(steps), max(sizes)


@pytest.mark.parametrize("kind", IDLE)
def test_ten_times_the_idle_jobs_make_no_gateway_step_or_message_twice_as_large(monkeypatch, kind):
    few, many = (largest_step_and_message(monkeypatch, jobs, kind) for jobs in (30, 300))
    assert many[0] < 2 * few[0] and many[1] < 2 * few[1]


@pytest.mark.parametrize("are_busy", [False, True])
@pytest.mark.parametrize("kind", ["versions", "met tags"])
def test_a_round_has_the_workers_that_have_just_come(monkeypatch, kind, are_busy):
    if are_busy:
        keep_all_watched(monkeypatch)
    bench = Bench(fanout=6)
    add_jobs(bench, 60, kind)
    bench.hire("abc", work_s=0.01, tags=TAGS)
    bench.submit()  # so that gateways name their workers from now on
    bench.run(1.5)
    for _ in range(3):
        hired = bench.hire("abc", work_s=0.01, tags=TAGS)
        bench.submit()
        bench.run(1.5)
        assert counts(bench.seals[-1]) == {"fresh": 6}
        for worker in hired:
            worker.hang_up()
        bench.run(3.5)


@pytest.mark.parametrize("are_busy", [False, True])
@pytest.mark.parametrize("kind", ["versions", "met tags"])
def test_no_input_starts_on_slots_that_were_taken_since_their_count(monkeypatch, kind, are_busy):
    if are_busy:
        keep_all_watched(monkeypatch)
    bench = Bench(deadline=5)
    bench.hire("abc", work_s=3, slots=4, tags=TAGS)
    add_jobs(bench, 60, kind)
    bench.submit(12)
    bench.run(14)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}] * 12


def test_the_inputs_of_a_job_that_was_idle_wait_for_a_slow_count():
    bench = Bench(deadline=5)
    bench.hire("abc", work_s=3, slots=1, tags=TAGS)
    add_jobs(bench, 20)
    for node in bench.nodes.values():
        node.lag()
    bench.submit(3)
    bench.run(0.1)
    for node in bench.nodes.values():
        node.recover()
    bench.run(10)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}] * 3


def test_a_job_that_was_idle_awaits_the_workers_of_a_gateway_that_was_lost_meanwhile():
    bench = Bench(deadline=60, patience=15)
    *_, stranded = bench.hire("abc", work_s=0.01)
    add_jobs(bench, 20, "handlers")
    bench.nodes["c"].kill()
    bench.run(4)
    bench.submit()
    bench.run(2)
    stranded.connect("a")
    bench.run(1)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}]


def test_a_job_that_was_idle_knows_of_a_version_whose_workers_are_reconnecting():
    bench = Bench()
    workers = bench.hire("abc", version="new")
    add_jobs(bench, 20, "handlers")
    for worker in workers:
        worker.hang_up()
    bench.run(0.2)
    leader, job = bench.shards[1].leader, bench.shards[1].machine.jobs[1]
    assert leader.awaits_count(job)
    bench.run(0.05)
    assert not leader.awaits_count(job) and leader.fleet.versions.returning(job, ()) == ["new"]


def test_a_job_with_a_long_period_is_counted_before_each_start():
    bench = Bench()
    bench.hire("abc", work_s=0.01, tags=["slow"])
    bench.job(100, input=0, every=20, deadline=0.1, needs=("slow",))
    add_jobs(bench, 20, "handlers")
    need, sessions = bench.shards[1].machine.jobs[100].spec.need.untimed, bench.shards[1].leader.sessions
    bench.run(12)
    add_jobs(bench, 40, "handlers")
    assert need not in sessions.needs
    bench.run(5)
    assert need in sessions.needs
    bench.run(3)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}] * 2


@pytest.mark.parametrize("fields", [{}, {"every": 3600}], ids=["submitted", "periodic"])
def test_a_create_costs_a_leader_no_more_beside_ten_times_the_jobs(fields):
    def calls_beside(jobs):
        bench, calls = Bench(), []
        add_jobs(bench, jobs, "versions", **fields)
        shard = bench.shards[1]
        sys.setprofile(lambda *_: calls.append(1))
        try:
            shard.leader.check_room(9999, shard.machine.jobs[2].spec)
            bench.job(9999, **fields)
            shard.apply(shard.propose(bench.now), bench.now)
        finally:
            sys.setprofile(None)
        assert 9999 in shard.machine.jobs
        return len(calls)

    assert calls_beside(300) < 1.5 * calls_beside(30)
