"""Priorities and weights hold between jobs in different lines, and idle no slot that another could use."""

import pytest

from tallyhouse.rounds.leading.starting.admission import Admission
from tests.seats.bench import Bench, counts
from tests.seats.test_lines import seals_of
from tests.seats.test_slots import tasks_by_job

# Where job 2 stands, with job 1 on shard 1.
PLACES = {"same line": {}, "other shard": {"shard": 2}, "other line": {"needs": ("gpu",)}}
places = pytest.mark.parametrize(
    "place",
    [
        pytest.param(place, id=name, marks=() if name == "other shard" else pytest.mark.slow)
        for name, place in PLACES.items()
    ],
)


def hire_twelve(bench, work_s, slots):
    hired = (bench.hire("abc", work_s=work_s * (1 + n / 9), slots=slots, tags=["gpu"]) for n in range(4))
    return [worker for three in hired for worker in three]


def given_in(seconds, bench, workers):
    before = tasks_by_job(workers)
    bench.run(seconds)
    return tasks_by_job(workers) - before


def tasks_given_to_a_backlog_of_each_priority(place, fanout, slots, work_s, deadline):
    bench = Bench(shards=2, fanout=1, floor=1.0, deadline=deadline)
    bench.job(2, fanout=fanout, priority=1, deadline=deadline, **place)
    workers = hire_twelve(bench, work_s, slots)
    bench.submit(1000, job=1)
    bench.submit(1000, job=2)
    bench.run(5 * work_s)
    given = given_in(8 * work_s, bench, workers)
    assert given.total() > 0.6 * 12 * slots * 8 / 1.17
    assert {seal.status for seal in bench.seals if seal.job_id == 1} == {"complete"}
    return given


@places
@pytest.mark.parametrize("shape", [(4, 1, 1, 10), (4, 1, 1, 2.5), (10, 2, 1, 10), (3, 8, 0.2, 5)])
@pytest.mark.usefixtures("busy_gateways")
def test_a_higher_priority_gets_nearly_all_slots(place, shape):
    given = tasks_given_to_a_backlog_of_each_priority(place, *shape)
    assert given["j2"] > 0.9 * given.total()


@places
@pytest.mark.parametrize("shape", [(10, 2, 1, 2.5), (10, 2, 2.5, 6)])
def test_a_wide_job_with_no_time_to_wait_at_gateways_is_not_starved_by_a_lower_priority(place, shape):
    given = tasks_given_to_a_backlog_of_each_priority(place, *shape)
    assert given["j2"] > 0.45 * given.total()


@places
@pytest.mark.parametrize(
    ("weight", "fanouts", "slots", "work_s", "deadline"),
    [(3, (3, 3), 4, 0.3, 10), (3, (3, 3), 4, 0.3, 0.9), (1, (1, 5), 4, 0.3, 10), (0.2, (2, 4), 8, 0.4, 1)],
)
def test_jobs_get_slots_by_their_weights(place, weight, fanouts, slots, work_s, deadline):
    bench = Bench(shards=2, fanout=fanouts[0], weight=weight, deadline=deadline)
    bench.job(2, fanout=fanouts[1], deadline=deadline, **place)
    workers = hire_twelve(bench, work_s, slots)
    bench.submit(1500, job=1)
    bench.run(2)  # what it has alone is not held against it
    bench.submit(1000, job=2)
    bench.run(1)
    given = given_in(6, bench, workers)
    assert given["j1"] / given["j2"] == pytest.approx(weight, rel=0.1)
    assert given.total() > 0.8 * 12 * slots * 6 / (1.17 * work_s)
    assert {seal.status for seal in bench.seals} == {"complete"}


@places
@pytest.mark.parametrize("every", [None, 0.1])
def test_a_lower_priority_waits_to_start_and_loses_no_input(place, every):
    bench = Bench(shards=2, deadline=2)
    bench.job(2, priority=10, deadline=20, every=every, **place)
    bench.hire("abca", work_s=0.3, slots=2, tags=["gpu"])
    bench.submit(20, job=1)
    bench.run(1)
    bench.submit(60, job=2)
    bench.run(13)
    assert seals_of(bench, 1) == [{"fresh": 3}] * 20


@pytest.mark.parametrize("priority", [0, 5])
def test_a_rival_that_waits_for_held_slots_does_not_keep_the_free_ones(priority):
    bench = Bench(shards=2, fanout=2, deadline=3600)
    bench.job(2, fanout=10, priority=priority)
    bench.job(3, shard=2, fanout=2)
    workers = bench.hire("abcabcabca", slots=1)
    bench.submit()
    for worker in workers:
        worker.work_s = None if worker.tasks else 0.05
    bench.submit(job=2)
    bench.submit(3, job=3)
    bench.run(0.9)
    assert seals_of(bench, 3) == [{"fresh": 2}] * 3


@pytest.mark.parametrize("shard", [1, 2])
def test_a_higher_priority_with_long_rounds_keeps_no_slots_while_it_waits_only_for_a_third_job(shard):
    bench = Bench(shards=2, fanout=1, deadline=3600)
    bench.job(2, fanout=4, priority=5)
    bench.job(3, shard=shard, fanout=2)
    workers = bench.hire("abca", work_s=4, slots=1)
    bench.submit(job=2)
    bench.run(4.1)
    bench.submit()
    for worker in workers:
        worker.work_s = None if len(worker.tasks) == 2 else 0
    bench.submit(job=2)
    bench.submit(job=3)
    bench.run(0.8)
    assert seals_of(bench, 3) == [{"fresh": 2}]


def test_a_backlog_on_some_workers_keeps_none_of_the_others():
    bench = Bench(shards=2, fanout=2, priority=5, needs=("gpu",))
    bench.job(2, shard=2, fanout=4)
    bench.hire("ab", work_s=0.3, slots=1, tags=["gpu"])
    bench.hire("abca", work_s=0, slots=1)
    bench.submit(100)
    bench.run(1)
    bench.submit(job=2)
    bench.run(0.1)
    assert seals_of(bench, 2) == [{"fresh": 4}]


@pytest.mark.parametrize("end", ["its backlog ends", "its leader is lost"])
def test_a_claim_does_not_outlast_its_job(end):
    bench = Bench(shards=2)
    bench.job(2, shard=2, priority=5)
    bench.hire("abc", work_s=0.3, slots=1)
    bench.submit(5 if end == "its backlog ends" else 100, job=2)
    bench.submit(job=1)
    bench.run(1.4)
    if end == "its leader is lost":
        bench.shards[2].leader.propose = lambda clock: None
    bench.run(1.5)
    assert [counts(seal) for seal in bench.seals if seal.job_id == 1] == [{"fresh": 3}]


@places
def test_a_lower_priority_never_waits_a_second_beside_idle_slots(place):
    bench = Bench(shards=2, fanout=1, deadline=60)
    bench.job(2, fanout=4, priority=1, deadline=4, **place)
    workers = bench.hire("abca", work_s=3, slots=1, tags=["gpu"])
    workers += bench.hire("b", work_s=3, slots=1, tags=["gpu"])
    bench.submit(5, job=2)
    bench.run(3.2)
    bench.submit(job=1)
    bench.run(0.9)
    assert all(worker.core.running for worker in workers)


@pytest.mark.slow
@pytest.mark.parametrize("weight", [1, 3])
def test_rival_lines_with_many_slots_open_in_bulk_and_keep_to_their_weights(weight, monkeypatch):
    bench = Bench(fanout=1, weight=weight, deadline=10)
    bench.job(2, fanout=1, deadline=10, needs=("gpu",))
    workers = hire_twelve(bench, 0.3, 64)
    for job in 1, 2:
        bench.submit(9000, job=job)
    bench.run(1)
    singly, usual = [], Admission._open
    monkeypatch.setattr(Admission, "_open", lambda *given: singly.append(usual(*given)) or singly[-1])
    given = given_in(3, bench, workers)
    assert given["j1"] / given["j2"] == pytest.approx(weight, rel=0.1)
    assert given.total() > 0.8 * 12 * 64 * 3 / (1.17 * 0.3)
    assert sum(map(bool, singly)) < 0.6 * given.total()
