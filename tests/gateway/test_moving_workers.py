"""Which workers a gateway sends elsewhere, and what they owe meanwhile."""

import pytest

from tallyhouse.gateway.presence import rebalancer
from tests.gateway.bench import Bench


def sent_away(bench):
    """The first worker that a closing gateway drops, which is never heard of again."""
    bench.gateway.rebalancer.close_up("stopping", at_once=True)
    while not bench.dropped:
        bench.run(0.01)
    bench.gateway.rebalancer.close_up("", at_once=True)
    bench.frozen.add(bench.dropped[0])
    return bench.dropped[0]


@pytest.mark.parametrize("failover_s", [None, 0, 0.1])
def test_a_worker_that_is_sent_away_is_counted_and_owes_its_seat_while_it_may_be_reconnecting(failover_s):
    bench = Bench(1)
    bench.ask(1, 1)
    sent_away(bench)
    left_at = bench.now
    if failover_s is not None:
        bench.run(failover_s)
        bench.fail_over(1)
    bench.run(0.3)
    assert (bench.live(), bench.seats(1, "excused")) == (1, [0])
    bench.run(0.5)
    assert (bench.live(), bench.seats(1, "excused")) == (0, [0])
    bench.run(2.5)  # so a leader that comes at any time in the grace is told when it began
    bench.fail_over(1)
    bench.run(0.02)
    assert (bench.graces_began(1), bench.seats(1, "running")) == ([pytest.approx(left_at, abs=0.02)], [])


@pytest.mark.parametrize("frozen", [1, 2])
def test_a_frozen_worker_that_is_sent_away_is_not_counted_for_as_long_as_a_well_one(frozen):
    bench = Bench(2)
    bench.frozen.add(frozen)
    bench.run(0.6)
    bench.gateway.rebalancer.close_up("stopping", at_once=True)
    while len(bench.dropped) < 2:
        bench.run(0.01)
    bench.frozen.update(bench.dropped)
    bench.run(0.2)
    assert bench.live() == 1


def test_a_suspected_worker_that_is_sent_away_owes_nothing():
    bench = Bench(1)
    bench.ask(1, 1)
    bench.frozen.add(1)
    bench.run(1.2)
    sent_away(bench)
    bench.run(0.02)
    assert (bench.live(), bench.graces_began(1), bench.seats(1, "running")) == (0, [], [])


def test_a_seat_is_owed_by_a_moving_worker_when_its_other_worker_dies():
    bench = Bench(2)
    bench.ask(1, 1)
    bench.ask_again(1, 1)
    bench.frozen.add(2)
    bench.run(1.2)
    bench.gateway.connections.close(1)
    bench.frozen.add(1)
    bench.run(0.1)
    assert bench.seats(1, "absent") == [0]


def test_no_worker_is_moved_to_even_out_while_a_crowd_is_joining():
    bench = Bench(60)
    for moved in False, True:  # nobody joins after the first count
        bench.gateway.rebalancer.balance({"a": [600], "b": [0]})
        bench.run(1)
        assert any(core.hangup for core in bench.workers.values()) == moved


@pytest.mark.parametrize(("gateways", "moves"), [([60, 0], True), ([60, 55], False), ([60], False)])
def test_a_gateway_sends_its_excess_back_to_its_own_node(monkeypatch, gateways, moves):
    monkeypatch.setattr(rebalancer, "SIBLINGS_LEAST", 20)
    bench = Bench(60)
    for _ in range(2):
        bench.gateway.rebalancer.balance({"a": gateways, "b": [sum(gateways)]})
        bench.run(1)
    sent_to = {node for core in bench.workers.values() if core.hangup for node in core.hangup.nodes}
    assert sent_to == ({"a"} if moves else set())


@pytest.mark.parametrize(
    ("counts", "slowness", "moves"),
    [
        ({"a": [60], "b": [60]}, {"a": 3.0}, True),
        ({"a": [60], "b": [180]}, {"a": 3.0}, False),
        ({"a": [60], "b": [20]}, {"b": 3.0}, False),
        ({"b": [60]}, {"a": 3.0}, True),  # too starved to be counted
    ],
)
def test_a_nodes_share_of_the_workers_follows_its_speed(counts, slowness, moves):
    bench = Bench(60)
    bench.gateway.rebalancer.slowness = slowness
    for _ in range(2):
        bench.gateway.rebalancer.balance(counts)
        bench.run(1)
    sent_to = {node for core in bench.workers.values() if core.hangup for node in core.hangup.nodes}
    assert sent_to == ({"b"} if moves else set())
