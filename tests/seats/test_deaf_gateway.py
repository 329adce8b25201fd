"""Gateways that run, and get nothing from their leader."""

import pytest

from tests.seats.bench import TICK_S, Bench
from tests.seats.test_roll_call import move, outcome


def test_its_seats_are_dealt_again_a_grace_after_it_has_sent_its_workers_away():
    bench = Bench(deadline=6)
    stranded, *_ = bench.hire("abc", work_s=0)
    deaf, held = bench.nodes["a"], []
    deaf.freeze()
    bench.submit()
    deaf.recover()
    for tick in range(round(5 / TICK_S)):
        held += deaf.updates
        deaf.updates.clear()
        if tick == round(1 / TICK_S):
            deaf.gateway.connections.shut = "it reaches no leader"
            deaf.gateway.connections.move(stranded.connection, [], bench.now)
            move(stranded, "b")
        bench.run(TICK_S)
    assert outcome(bench) == [("complete", {"fresh": 3})]
    deaf.updates.extendleft(reversed(held))
    deaf.gateway.connections.shut = ""
    stranded.hang_up()
    stranded.connect("a")
    bench.run(1)
    bench.submit()
    assert outcome(bench) == [("complete", {"fresh": 3})] * 2


def test_a_new_leader_waits_for_a_running_nodes_gateway_to_link():
    bench = Bench(deadline=2)
    bench.surroundings.members = "abc"
    bench.hire("abc", work_s=0)
    bench.nodes["c"].lag()
    bench.shards[1].detach((0, "c"), bench.now)
    bench.elect()
    bench.submit()
    bench.run(1)
    bench.shards[1].attach((0, "c"), bench.now)
    bench.nodes["c"].recover()
    bench.run(0.5)
    assert outcome(bench) == [("complete", {"fresh": 3})]


@pytest.mark.parametrize("deaf_from_s", [0.05, 0.15, 0.25, 0.35])
def test_the_workers_of_a_node_that_hears_nothing_keep_their_seats(deaf_from_s):
    bench = Bench(fanout=9, deadline=3, patience=0.2)
    workers, _ = bench.hire("aaa", work_s=0.6), bench.hire("bbbccc", work_s=0.6)
    bench.submit()
    bench.run(deaf_from_s)
    for worker in workers:
        worker.send = lambda data: None
    for _ in range(round(1.5 / TICK_S)):
        bench.nodes["a"].updates.clear()
        bench.run(TICK_S)
    for worker in workers:
        del worker.send
        move(worker, "b")
    bench.run(0.5)
    assert outcome(bench) == [("complete", {"fresh": 9})]
