"""Submitted inputs wait only for slots that they need, and a line of them is still served fairly."""

from random import Random

import pytest

from tests.seats.bench import Bench, counts
from tests.seats.test_slots import tasks_by_job


def seals_of(bench, job):
    return [counts(seal) for seal in bench.seals if seal.job_id == job]


def with_wide_inputs_waiting(wide_jobs=1, **wide):
    """Job 1 holds two of ten workers, which the jobs from 10 up all need. Job 2 needs any two."""
    bench = Bench(fanout=2, deadline=3600)
    bench.job(2, fanout=2, deadline=2)
    workers = bench.hire("abcabcabca", slots=1)
    bench.submit()
    for worker in workers:
        worker.work_s = None if worker.tasks else 0.05
    for job in range(10, 10 + wide_jobs):
        bench.job(job, fanout=10, deadline=30, **wide)
    bench.run(0.2)
    for job in range(10, 10 + wide_jobs):
        bench.submit(job=job)
    return bench, [worker for worker in workers if worker.tasks]


@pytest.mark.parametrize("wide", [{}, {"priority": 5}, {"weight": 100}, {"wide_jobs": 20}])
def test_an_input_whose_slots_are_free_passes_wider_ones(wide):
    bench, holders = with_wide_inputs_waiting(**wide)
    bench.submit(3, job=2)
    bench.run(0.9)
    assert seals_of(bench, 2) == [{"fresh": 2}] * 3
    assert not bench.shards[1].machine.jobs[10].opened, "the wide input's deadline is not yet running"
    for worker in holders:
        worker.work_s = 0.05
    bench.run(0.4)
    assert seals_of(bench, 10) == [{"fresh": 10}]


def test_an_input_passes_a_moving_backlog_for_the_workers_of_another_version():
    bench = Bench(priority=1)
    bench.job(2, fanout=2)
    bench.hire("abc", work_s=0.2, version="1", slots=1)
    bench.hire("ab", work_s=0, version="2")
    bench.enqueue(50, version="1")
    bench.enqueue(1, job=2, version="2")
    bench.run(0.1)
    assert seals_of(bench, 2) == [{"fresh": 2}]


@pytest.mark.parametrize("work_s", [0.2, 1])
def test_narrow_inputs_that_pass_a_wide_one_do_not_starve_it(work_s):
    bench = Bench(fanout=1, floor=1.0)
    bench.job(2, fanout=6)
    for n in range(2):
        bench.hire("abc", work_s=work_s * (1 + n / 1.4), slots=1)
    bench.submit(200, job=1)
    bench.submit(job=2)
    bench.run(7 * work_s)
    assert seals_of(bench, 2) == [{"fresh": 6}]


@pytest.mark.parametrize(("work_s", "deadline"), [(0.15, 0.5), (1, 10)])
def test_a_wide_backlog_keeps_the_slots_from_a_narrow_one_of_lower_priority(work_s, deadline):
    bench = Bench(fanout=1, floor=1.0)
    bench.job(2, fanout=4, priority=1, deadline=deadline)
    workers = [each for n in range(4) for each in bench.hire("abc", work_s=work_s * (1 + n / 9), slots=1)]
    bench.submit(300, job=1)
    bench.submit(300, job=2)
    bench.run(5 * work_s)
    before = tasks_by_job(workers)
    bench.run(10 * work_s)
    given = tasks_by_job(workers) - before
    assert given["j2"] > 0.9 * given.total()


def test_jobs_with_unlike_deadlines_share_the_room_that_their_workers_have():
    bench = Bench(deadline=1)
    bench.job(2, deadline=1.1)
    bench.hire("abc", work_s=0.8, slots=1)
    bench.submit(3, job=1)
    bench.submit(3, job=2)
    bench.run(5.4)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}] * 6


@pytest.mark.parametrize(("nodes", "slots", "fanout"), [("abc", 8, 3), ("abcabca", 3, 5), ("aaaab", 4, 2)])
def test_two_hundred_submits_to_a_fleet_with_few_slots_all_complete(nodes, slots, fanout):
    bench, rng = Bench(fanout=fanout, quorum=0.9, deadline=1), Random(0)
    for node in nodes:
        bench.hire(node, work_s=rng.uniform(0.1, 0.3), slots=slots)
    for _ in range(10):
        bench.submit(20)
    bench.run(16)
    assert [(seal.status, seal.fresh) for seal in bench.seals] == [("complete", fanout)] * 200
