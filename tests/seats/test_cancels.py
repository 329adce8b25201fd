"""A task whose result no round would take is cancelled, whatever the leader last heard of its seat."""

from tallyhouse.model.outcome import Code
from tests.seats.bench import Bench


def start():
    """One result closes the round."""
    bench = Bench(fanout=2, quorum=0.5, floor=0.5, deadline=20, late="refuse")
    [quick], [slow] = bench.hire("a"), bench.hire("b")
    return bench, quick, slow


def test_a_seat_that_was_given_out_after_its_gateways_last_report():
    bench, quick, slow = start()
    bench.nodes["b"].lag()
    bench.submit()
    quick.answer()
    bench.run(0.1)
    assert bench.seals[0].waiting == 1 and slow.tasks[0].outcome == Code.CANCELLED


def test_a_seat_whose_worker_was_between_connections_at_the_seal():
    bench, quick, slow = start()
    bench.submit()
    slow.hang_up()
    quick.answer()
    bench.run(0.2)
    slow.connect("c")
    bench.run(0.1)
    assert bench.seals and slow.tasks[0].outcome == Code.CANCELLED


def test_a_seat_whose_gateway_never_heard_of_the_seal():
    bench, quick, slow = start()
    bench.submit()
    bench.nodes["b"].freeze()
    quick.answer()
    bench.run(0.1)
    bench.nodes["b"].updates.clear()
    bench.elect()
    bench.nodes["b"].recover()
    bench.run(0.1)
    assert bench.seals and slow.tasks[0].outcome == Code.CANCELLED


def test_late_work_that_is_wanted_is_not_cancelled():
    bench = Bench(fanout=2, quorum=0.5, floor=0.5, deadline=20, late="carry")
    [quick], [slow] = bench.hire("a"), bench.hire("b")
    bench.submit()
    bench.nodes["b"].freeze()
    quick.answer()
    bench.run(0.1)
    bench.nodes["b"].updates.clear()
    bench.elect()
    bench.nodes["b"].recover()
    bench.run(0.1)
    assert bench.seals and not slow.tasks[0].outcome
