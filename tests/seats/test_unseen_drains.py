"""A worker that is lost with its gateway may have drained, with nobody to tell."""

import pytest

from tests.seats.bench import Bench
from tests.seats.test_roll_call import outcome


@pytest.mark.parametrize("elects_after_s", [None, 0, 1])
def test_a_drain_during_an_outage_uses_no_attempt(elects_after_s):
    bench = Bench(fanout=1, floor=1.0, deadline=60, attempts=2, patience=3)
    [worker] = bench.hire("a")
    bench.submit()
    for _ in range(2):
        bench.run(5)
        assert worker.tasks
        bench.nodes["a"].kill()
        bench.workers.remove(worker)
        if elects_after_s is not None:
            bench.run(elects_after_s)
            bench.elect()
        bench.restart("a")
        [worker] = bench.hire("a")
    worker.work_s = 0
    bench.run(5)
    assert outcome(bench) == [("complete", {"fresh": 1})]


def test_a_worker_that_comes_back_and_then_dies_uses_one():
    bench = Bench(fanout=1, floor=1.0, deadline=60, attempts=2, patience=3)
    bench.submit()
    for _ in range(2):
        [worker] = bench.hire("a")
        bench.run(5)
        bench.nodes["a"].kill()
        bench.restart("a")
        worker.connect("b")
        bench.run(1)
        worker.hang_up()
    bench.run(5)
    assert outcome(bench) == [("short", {"silent": 1})]
