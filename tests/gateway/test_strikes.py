"""When a gateway benches a worker that keeps failing, and how that ends."""

import pytest

from tallyhouse.gateway.seating.benching import REST_S, STRIKES
from tallyhouse.model.outcome import Code
from tallyhouse.wire import bitmaps
from tallyhouse.wire.mesh import Sealed, round_key
from tests.gateway.bench import Bench


def blame(bench, task, cause):
    sealed = Sealed(round_key(1, task.round))
    if cause == "no_answer":
        sealed.overdue = bitmaps.pack(1 << task.seat)
    else:
        bench.finish({1: task})
        bench.answer(Code.HANDLER_ERROR)
        sealed.failure = cause
    bench.update(sealed=[sealed])
    bench.run(0.05)


def test_a_worker_that_once_missed_a_deadline_is_benched_if_it_finishes_nothing():
    bench = Bench(2)
    blame(bench, bench.ask(1, 2)[1], "no_answer")
    assert [sorted(bench.ask(number, 2)) for number in range(2, 5)] == [[1, 2]] * 3
    bench.run(1.9)
    assert not bench.gateway.census(bench.now).teams[""].benched, "the third of those still has time"
    bench.run(0.1)
    assert [sorted(bench.ask(number, 2)) for number in range(5, 7)] == [[2]] * 2
    assert_only_probed_until_it_answers(bench, "no_answer")


def test_a_worker_that_once_missed_a_deadline_is_not_benched_once_it_answers():
    bench = Bench(2)
    late = bench.ask(1, 2)[1]
    blame(bench, late, "no_answer")
    bench.ask(2, 2)
    bench.finish({1: late})
    bench.answer(2)
    assert [sorted(bench.ask(number, 2)) for number in range(3, 8)] == [[1, 2]] * 5
    assert not bench.gateway.census(bench.now).teams[""].benched


@pytest.mark.parametrize("cause", ["no_answer", "handler_error"])
def test_a_worker_that_keeps_failing_is_benched_at_its_last_strike_and_no_sooner(cause):
    bench = Bench(2)
    for number in range(1, STRIKES + 1):
        assert not bench.gateway.census(bench.now).teams[""].benched
        task = bench.ask(number, 2)[1]
        blame(bench, task, cause)
        if not task.row:
            bench.finish({1: task})
            bench.answer(Code.HANDLER_ERROR)
    assert_only_probed_until_it_answers(bench, cause)


def assert_only_probed_until_it_answers(bench, cause):
    bench.update(sealed=[Sealed(round_key(1, number)) for number in range(1, 10)])
    assert bench.gateway.census(bench.now).teams[""].benched == [("w1", cause)]
    assert list(bench.ask(10, 2)) == [2]
    bench.update(sealed=[Sealed(round_key(1, 10))])
    bench.run(REST_S[0])
    probe = bench.ask(11, 2)[1]
    assert list(bench.ask(12, 2)) == [2]
    bench.finish({1: probe})
    bench.answer(11)
    assert (list(bench.ask(13, 2)), bench.gateway.census(bench.now).teams[""].benched) == ([1, 2], [])
