"""A relay changes node while other machines are dead. Short rounds await only workers that could answer."""

import pytest

from tallyhouse.gateway.presence.leases import Cause
from tests.seats.bench import Bench
from tests.seats.test_roll_call import outcome
from tests.seats.test_silent_relays import close_link, fall_silent


def short_rounds():
    bench = Bench(fanout=6, floor=0.5, deadline=2, patience=0.2)
    dead, movers = bench.hire("aa", work_s=0.05), bench.hire("aa", work_s=0.05)
    bench.hire("ab", work_s=0.05)
    bench.run(4)
    return bench, dead, movers


def leave_unseen(workers):
    for worker in workers:
        worker.node = None
        worker.core.disconnect()


def switch(bench, workers, node):
    """As when their relay takes its standby link, and gateway a then sees the other close."""
    links = [worker.connection for worker in workers]
    leave_unseen(workers)
    bench.nodes["a"].gateway.connections.close_all(links, Cause.EXCUSED)
    for worker in workers:
        worker.connect(node)


@pytest.mark.parametrize("moves_first", [False, True])
def test_a_move_does_not_lengthen_the_wait_for_a_dead_machine_on_the_same_gateway(moves_first):
    bench, dead, movers = short_rounds()
    faults = [lambda: fall_silent(bench, dead), lambda: switch(bench, movers, "c")]
    for fault in reversed(faults) if moves_first else faults:
        fault()
        bench.run(0.2)
    bench.submit()
    bench.run(0.5)
    assert outcome(bench) == [("complete", {"fresh": 4, "unoffered": 2})]


def test_workers_whose_link_closed_are_still_awaited_beside_a_dead_machine():
    bench, dead, movers = short_rounds()
    bench.hire("b", work_s=0.05)
    fall_silent(bench, dead)
    close_link(bench, movers)
    bench.run(0.2)
    bench.submit()
    bench.run(2.1)
    assert outcome(bench) == [("partial", {"fresh": 3, "unknown": 2, "unoffered": 1})]


def lose_tasks_in_a_switch(bench, dead, movers):
    fall_silent(bench, dead)
    bench.run(1)
    leave_unseen(movers)
    bench.submit()
    assert not any(worker.tasks for worker in movers)


def test_a_seat_does_not_await_a_worker_that_came_back_without_it_and_answered_another():
    bench, dead, movers = short_rounds()
    lose_tasks_in_a_switch(bench, dead, movers)
    switch(bench, movers, "c")
    bench.run(0.6)
    assert outcome(bench) == [("complete", {"fresh": 4, "silent": 2})]


def test_a_seat_awaits_its_worker_though_the_others_of_that_relay_have_answered():
    bench, dead, [back, slow] = short_rounds()
    lose_tasks_in_a_switch(bench, dead, [back, slow])
    bench.nodes["a"].gateway.connections.close_all([slow.connection], Cause.EXCUSED)
    switch(bench, [back], "c")
    bench.run(1.2)
    assert not bench.seals
    slow.connect("c")
    bench.run(0.5)
    assert [(seal.status, seal.fresh) for seal in bench.seals] == [("complete", 4)]
