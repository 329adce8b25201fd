"""A seat that has moved is not lost, wherever its workers connect next."""

from tallyhouse.model.outcome import Code
from tests.seats.bench import Bench
from tests.seats.test_retry_moves import refuse, sealed


def reconnect(bench, worker, node, then_s=0.1):
    worker.hang_up()
    worker.connect(node)
    bench.run(then_s)


def test_a_recalled_worker_is_spare_at_a_gateway_where_it_once_held_the_seat():
    bench = Bench(fanout=1, deadline=30)
    [judge] = bench.hire("a")
    bench.submit()
    bench.run(0.5)
    reconnect(bench, judge, "b", then_s=1)
    [spare] = bench.hire("c")
    refuse(bench, judge), refuse(bench, judge)
    assert judge.tasks[0].outcome == Code.CANCELLED
    reconnect(bench, judge, "a")
    judge.work_s = 0
    spare.hang_up()
    bench.run(5)
    assert sealed(bench) == [{"fresh": 1}]


def test_so_is_one_whose_seat_another_answered_first():
    bench = Bench(fanout=2, floor=0.5, deadline=30)
    judge, other = bench.hire("ac")
    bench.submit(key="k")
    bench.run(0.5)
    judge.hang_up()
    [stand_in] = bench.hire("c")
    bench.run(3.5)
    judge.connect("b")
    bench.run(0.1)
    stand_in.answer()
    bench.run(0.1)
    judge.answer()
    bench.run(0.1)
    assert judge.tasks[0].outcome == Code.SEAT_TAKEN
    reconnect(bench, judge, "a")
    judge.work_s = 0
    other.hang_up()
    bench.run(5)
    assert sealed(bench) == [{"fresh": 2}]
