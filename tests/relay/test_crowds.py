"""A gateway greets relays' crowds a few at a time."""

import math

import pytest
from msgspec.msgpack import encode

from tallyhouse.gateway import intake
from tallyhouse.timers import FIRST_PATIENCE_S, RELAY_PATIENCE_S
from tallyhouse.wire import relay as wire
from tallyhouse.wire.frames import PROTOCOL, Splitter, frame
from tallyhouse.wire.worker import Hello
from tests.relay.bench import LINK_HELLO, Machine, Node


def joins(numbers):
    hellos = ((n, Hello(protocol=PROTOCOL, token="", name=f"w{n}", handlers=[("h", None)])) for n in numbers)
    return b"".join(frame(wire.JOIN, wire.SERIAL.pack(n) + encode(hello), n) for n, hello in hellos)


STATE = frame(wire.STATE, wire.STATE_HEAD.pack(0, 1, 0))


@pytest.fixture
def node(monkeypatch):
    monkeypatch.setattr(intake, "CROWD_JOINS", 4)
    monkeypatch.setattr(intake, "STEP_JOINS", 4)
    monkeypatch.setattr(intake, "JOINS_PER_S", 0)
    node = Node()
    for name in "wxyz":
        link = node.gateway.numbers.take()
        node.links[link] = name
        node.gateway.connections.connect(link, node.now)
        node.unread[link] = frame(wire.LINK, encode(LINK_HELLO))
    node.turn(node.now + 0.05)
    return node


def members(node):
    node.turn(node.now + 0.05)
    return [len(node.gateway.relays.members(link)) for link in node.links]


def test_crowds_take_turns_and_hold_back_the_greeted_time_but_a_few_do_not_wait(node):
    for link, count in zip(node.links, (10, 10, 10, 2), strict=True):
        node.unread[link] = joins(range(1, count + 1)) + STATE
    came = node.now + 0.05
    assert members(node) == [10, 0, 0, 2]
    assert node.gateway.wake_at == -math.inf
    assert members(node) == [10, 10, 0, 2]
    assert node.greeted <= came
    assert members(node) == [10, 10, 10, 2]
    assert node.greeted > came


@pytest.mark.parametrize("cut", [0, 5, 700, 1300, -3])
def test_what_follows_a_crowd_keeps_its_order_however_it_is_cut(node, cut):
    first, second, *_ = node.links
    data = (
        joins(range(1, 9)) + STATE + frame(wire.LEAVE, b"\0", 1) + joins([1, 9, 10, 11]) + STATE + joins([12])
    )
    node.unread[first], node.unread[second] = joins(range(1, 9)), data[:cut]
    members(node)
    node.unread[second] = data[cut:]
    for _ in range(3):
        members(node)
    assert members(node) == [8, 12, 0, 0]


def test_a_link_that_closes_while_it_waits_leaves_nothing_for_the_next_by_its_number(node):
    first, second, *_ = node.links
    node.unread[first] = node.unread[second] = joins(range(1, 9))
    assert members(node) == [8, 0, 0, 0]
    node.hang_up(second)
    assert node.gateway._intake.put_off_since == math.inf
    assert members(node) == [8, 0, 0]


@pytest.mark.parametrize(("asks", "gave_up_by_s"), [(True, FIRST_PATIENCE_S), (False, RELAY_PATIENCE_S)])
def test_a_worker_waits_longer_for_a_relay_that_is_serving_if_it_asks_to_be_told(asks, gave_up_by_s):
    machine = Machine(workers=0)
    machine.active.gateway._intake._greet = lambda greetings, now: None  # it runs, and greets nobody
    number = machine.join()
    core = machine.workers[number]
    [(kind, _, payload)] = Splitter(1000).feed(core.connect(machine.now + RELAY_PATIENCE_S))
    machine._unread[number] = core.connect(machine.now + RELAY_PATIENCE_S) if asks else frame(kind, payload)
    assert machine.until(lambda: core.hangup) == pytest.approx(gave_up_by_s, abs=0.11)
