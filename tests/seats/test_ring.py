"""No pattern of traffic ties a job or an input to some workers, and each still has one turn a lap."""

from collections import Counter

import pytest

from tests.seats.bench import Bench


def ask_in_turn(bench, workers, jobs, steps):
    """How many tasks each worker had at each place in the pattern."""
    heard = [Counter() for _ in jobs]
    for _ in range(steps):
        for theirs, job in zip(heard, jobs, strict=True):
            before = [len(worker.tasks) for worker in workers]
            bench.submit(job=job)
            theirs.update(each.name for each, had in zip(workers, before, strict=True) if each.tasks[had:])
    return heard


@pytest.mark.parametrize("jobs", [(1, 2), (1, 1)], ids=["jobs", "inputs"])
@pytest.mark.parametrize(
    ("nodes", "zones", "fanout"),
    [("a" * 12, "x", 6), ("abc" * 4, "x", 6), ("a" * 4, "wxyz", 2), ("aa", "xy", 1)],
)
def test_what_is_asked_in_turn_hears_every_judge_about_as_often(nodes, zones, fanout, jobs):
    bench = Bench(fanout=fanout)
    bench.job(2, fanout=fanout)
    workers = [bench.hire(node, work_s=0, zone=zones[n % len(zones)])[0] for n, node in enumerate(nodes)]
    for heard in ask_in_turn(bench, workers, jobs, 60):
        assert len(heard) == len(workers) and 15 <= min(heard.values()) <= max(heard.values()) <= 45


def test_workers_have_even_loads_and_each_round_its_share_of_each_zone():
    bench = Bench(fanout=6)
    workers = [bench.hire("a", work_s=0, zone="xy"[n % 2])[0] for n in range(20)]
    for _ in range(50):
        [heard] = ask_in_turn(bench, workers, [1], 1)
        assert 1 <= sum(worker.name in heard for worker in workers[::2]) <= 5
        loads = [len(worker.tasks) for worker in workers]
        assert max(loads) - min(loads) <= 1
