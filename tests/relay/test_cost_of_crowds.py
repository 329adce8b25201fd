"""A gateway's work for workers that come and go through a relay, counted."""

import sys
from unittest.mock import patch

import pytest
from msgspec.msgpack import encode

from tallyhouse.gateway import intake
from tallyhouse.wire import relay as wire
from tallyhouse.wire.frames import frame
from tests.relay.bench import LINK_HELLO, Machine, Node
from tests.relay.test_crowds import STATE_OF_WORKERS, joins


def leaves(numbers):
    return b"".join(frame(wire.LEAVE, wire.CLOSED, number) for number in numbers)


def linked(links=1, first=STATE_OF_WORKERS):
    node = Node()
    for _ in range(links):
        node.links[link := node.gateway.numbers.take()] = "relay"
        node.gateway.connections.connect(link, node.now)
    for data in frame(wire.LINK, encode(LINK_HELLO)), first:
        send(node, data)
    return node


def send(node, data):
    """On every link. Returns the names of the functions in Python that the step called."""
    called = []
    node.unread.update(dict.fromkeys(node.links if data else (), data))
    sys.setprofile(lambda frame, event, _: event == "call" and called.append(frame.f_code.co_qualname))
    try:
        node.turn(node.now + 0.02)
    finally:
        sys.setprofile(None)
    return called


def test_a_crowd_costs_few_calls_for_each_worker():
    calls = []
    for size in 15, 55:
        node, numbers = linked(), range(1, size + 1)
        calls.append((len(send(node, joins(numbers))), len(send(node, leaves(numbers)))))
        assert node.gateway.connections.greeted == size and not node.gateway.roster.hellos
    greeting, closing = ((more - fewer) / 40 for fewer, more in zip(*calls, strict=True))
    assert greeting < 2.5 and closing < 5.5


def test_relays_whose_turns_come_in_one_step_are_greeted_together(monkeypatch):
    for name, value in ("CROWD_JOINS", 4), ("STEP_JOINS", 12), ("JOINS_PER_S", 0):
        monkeypatch.setattr(intake, name, value)
    node = linked(links=9, first=b"")
    for step, data in enumerate([joins(range(1, 5)) + STATE_OF_WORKERS, b"", b""], 1):
        assert send(node, data).count("Connections.greet") == 1
        assert node.gateway.connections.greeted == 12 * step


def test_workers_that_leave_between_reports_are_closed_together():
    node = linked()
    send(node, joins(range(1, 21)))
    called = send(node, b"".join(leaves([n]) + joins([n]) + STATE_OF_WORKERS for n in range(1, 11)))
    assert called.count("Relays.parse") == called.count("Connections.close_all") == 1
    assert node.gateway.connections.greeted == 30 and len(node.gateway.roster.hellos) == 20


@pytest.mark.parametrize("leaver", [1, 2])
def test_a_row_behind_its_own_workers_leaving_is_nobodys(leaver):
    machine = Machine(workers=2)
    node, tasks = machine.active, machine.ask(1, seats=2)
    machine.cut = True
    machine.finish({1: tasks[1]})
    machine.run(0.2)
    machine.relay.links.active.outbox.insert(0, leaves([leaver]))
    machine.cut = False
    machine.run(0.05)
    assert sum(map(len, node.rows)) == (leaver == 2)


def test_a_lead_over_a_sibling_that_is_worth_no_relay_draws_no_workers():
    machine = Machine(workers=40)
    rebalancer = machine.active.gateway.rebalancer
    with (
        patch("tallyhouse.gateway.presence.rebalancer.SIBLINGS_LEAST", 1),
        patch.object(rebalancer._rng, "sample", wraps=rebalancer._rng.sample) as sample,
    ):
        for sibling in 25, 0:
            for _ in range(2):  # the first count finds a rush
                rebalancer.balance({"a": [40, sibling]})
            machine.run(2)
            assert sample.called == (not sibling)


def test_a_state_behind_a_workers_leaving_is_not_taken_for_its():
    node = linked()
    send(node, joins([1]))
    [member] = node.gateway.roster.hellos
    lease = node.gateway.leases.of_connection.item(member)
    states = bytes(wire.WORKER_STATE.size) + wire.WORKER_STATE.pack(0, 0, 0, wire.WELCOMED | wire.DRAINING)
    send(node, leaves([1]) + frame(wire.STATE, wire.STATE_HEAD.pack(0, 1, 0) + states, 2))
    assert not node.gateway.leases.closings[lease][2].is_draining
