"""A seat whose task a worker started is never `unoffered`."""

import pytest

from tallyhouse.model.outcome import Code
from tests.seats.bench import Bench, counts


@pytest.mark.parametrize("lag_s", [0, 0.1])
@pytest.mark.usefixtures("forgetful_workers")
def test_a_seat_that_a_worker_ran_is_not_called_unoffered(lag_s):
    bench = Bench(fanout=1)
    bench.job(2, fanout=1, deadline=60)
    [busy] = bench.hire("c", slots=1)
    bench.submit(job=2)
    [mover] = bench.hire("a", work_s=0)
    bench.job(3, input=0, every=5, fanout=2, floor=0.5, deadline=2, version="*")
    while not mover.tasks:
        bench.run(0.05)
    bench.run(0.1)
    assert bench.labels(job=3) == {"fresh": 1, "waiting": 1}
    bench.nodes["c"].lag()
    mover.hang_up()
    mover.connect("c")
    bench.run(lag_s)
    bench.nodes["c"].recover()
    bench.run(0.3)
    assert [(task.seat, task.outcome) for task in mover.tasks][1:] == [(1, Code.SECOND_SEAT)]
    assert bench.labels(job=3) == {
        "fresh": 1,
        "waiting": 1,
    }
    busy.hang_up()
    bench.run(2)
    [seal] = [seal for seal in bench.seals if seal.job_id == 3]
    assert counts(seal) == {"fresh": 1, "silent": 1}


@pytest.mark.parametrize("has_election", [False, True])
def test_nor_is_a_drained_seat_that_was_dealt_again_in_vain(has_election):
    bench = Bench(fanout=1, deadline=8)
    bench.job(2, fanout=1, deadline=60, attempts=1)
    [busy] = bench.hire("c", slots=1)
    bench.submit(job=2)
    [leaver] = bench.hire("a")
    bench.submit()
    leaver.core.drain(bench.now)
    leaver.core.release(leaver.tasks[0], Code.CANCELLED, bench.now)
    bench.run(0.5)
    assert bench.labels() == {"waiting": 1}
    if has_election:
        bench.nodes["a"].kill()
        bench.elect()
    busy.core.drain(bench.now)
    bench.run(8)
    assert [counts(seal) for seal in bench.seals] == [{"silent": 1}]
