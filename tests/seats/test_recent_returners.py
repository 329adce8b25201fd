"""A return excuses the tasks of a worker's earlier connections, and not those that it is sent afterwards."""

import pytest

from tests.seats.bench import Bench


def with_a_returner(node):
    """The only worker of a job with two attempts has just come from gateway a."""
    bench = Bench(fanout=1, floor=1.0, attempts=2, deadline=30, patience=0.5)
    for name in "abc":
        bench.witness(name)
    [worker] = bench.hire("a")
    worker.hang_up()
    worker.connect(node)
    bench.run(0.3)
    return bench, worker


def later_offers(bench):
    """How many more workers are given the seat, if each freezes too."""
    hired = []
    for _ in range(3):
        hired += bench.hire("b")
        hired[-1].freeze()
        bench.run(3)
    return sum(bool(worker.tasks) for worker in hired)


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("elects", [False, True])
def test_a_worker_that_returns_and_then_freezes_uses_an_attempt(node, elects):
    bench, worker = with_a_returner(node)
    if elects:
        bench.elect()
        bench.run(0.1)
    worker.freeze()
    bench.submit()
    bench.run(3)
    assert worker.tasks
    assert later_offers(bench) == 1


@pytest.mark.parametrize(("node", "away_s"), [("c", 0), ("c", 1.2), ("b", 1.2)])
@pytest.mark.parametrize("renews_session", [False, True])
def test_one_that_returns_once_more_without_its_task_uses_none(node, away_s, renews_session):
    bench, worker = with_a_returner("b")
    worker.node = None
    worker.core.disconnect()
    bench.submit()
    bench.run(away_s)
    worker.core.drain(bench.now)  # so that it takes no seat
    worker.connect(node)
    bench.run(0.05)
    if renews_session:
        bench.shards[1].attach((0, "b"), bench.now)
    bench.run(3)
    assert not worker.tasks
    assert later_offers(bench) == 2
