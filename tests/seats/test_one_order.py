"""Periodic rounds and inputs get busy workers in one order, and a job pays for the seats that it gets."""

from collections import Counter

import pytest

from tallyhouse.aggregates import Vote
from tallyhouse.model.stopping import Lead
from tests.seats.bench import Bench


def hire(bench, count, value=1):
    for index, worker in enumerate(bench.hire(("abc" * count)[:count], value=value, slots=1)):
        worker.work_s = 0.2 + 0.2 * index / count


def share_of_first_job(bench, seconds=6):
    bench.run(3)
    before = Counter(task.job for worker in bench.workers for task in worker.tasks)
    bench.run(seconds)
    tasks = Counter(task.job for worker in bench.workers for task in worker.tasks) - before
    return tasks["j1"] / tasks.total()


@pytest.mark.slow
@pytest.mark.parametrize("shard", [1, 2])
@pytest.mark.parametrize(
    ("fields", "least", "most"),
    [({"priority": 5}, 0.9, 1), ({"weight": 10}, 0.8, 0.97), ({}, 0.4, 0.6), ({"priority": -1}, 0, 0.05)],
    ids=["higher", "heavier", "equal", "lower"],
)
def test_a_backlog_has_its_priority_and_its_share_beside_a_periodic_job(shard, fields, least, most):
    bench = Bench(shards=2, fanout=4, deadline=12, **fields)
    hire(bench, 12)
    bench.job(2, shard, input=0, every=0.1, fanout=6, deadline=12)
    bench.run(1)
    bench.enqueue(150)
    assert least <= share_of_first_job(bench) <= most
    assert {seal.status for seal in bench.seals if seal.job_id == 1} <= {"complete"}


@pytest.mark.slow
@pytest.mark.parametrize("shard", [1, 2])
@pytest.mark.parametrize(
    "shape",
    [
        {"fanout": 16, "wave": 4, "until": Lead(4)},
        {"fanout": 16, "wave": 4, "until": Lead(12)},
        {"fanout": 100, "floor": 0.1},
    ],
    ids=["one wave", "three waves", "wider than the fleet"],
)
def test_a_job_pays_only_for_the_seats_that_it_gets(shard, shape):
    usual = {"aggregate": Vote(["yes", "no"]), "deadline": 20}
    bench = Bench(shards=2, **usual, **shape)
    bench.job(2, shard, fanout=4, **usual)
    hire(bench, 20, "yes")
    for job in 1, 2:
        bench.enqueue(200, job)
    assert 0.4 <= share_of_first_job(bench) <= 0.6
    assert sum(len(worker.tasks) for worker in bench.workers) > 0.8 * 9 * 20 / 0.3  # so few slots idled


def test_seats_do_not_pile_up_behind_a_hung_call_and_then_pass_the_rate():
    bench = Bench(fanout=4, deadline=8, rate=40, quorum=0.75, close="deadline")
    [hung, *_] = workers = bench.hire("abca", work_s=0, slots=1)
    bench.enqueue(100)
    bench.run(1)
    hung.work_s = None
    bench.run(4)
    hung.work_s, before = 0, sum(len(worker.tasks) for worker in workers)
    bench.run(1)
    assert 35 <= sum(len(worker.tasks) for worker in workers) - before <= 48
