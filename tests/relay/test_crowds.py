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
STATE_OF_WORKERS = frame(wire.STATE, wire.STATE_HEAD.pack(0, 1, 0) + bytes(wire.WORKER_STATE.size), 1)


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


def test_a_worker_is_told_to_wait_though_its_relays_gateway_is_late():
    """Gateways are late just when a crowd returns, and its handshakes would make them later."""
    machine = Machine()
    machine.ask(1, 4)
    for node in machine.nodes.values():
        node.stalled = True
    machine.until(lambda: not machine.relay.workers.is_linked)
    number = machine.join()
    core = machine.workers[number]
    machine._unread[number] = core.connect(machine.now + RELAY_PATIENCE_S)
    machine.run(RELAY_PATIENCE_S + 0.1)
    for node in machine.nodes.values():
        node.stalled = False
    machine.run(0.1)
    assert core.welcome and not core.hangup


def test_a_relay_that_switches_goes_ahead_of_the_crowd_on_one_that_was_here(node):
    settled, first, second, _ = node.links
    node.unread[settled] = joins([1]) + STATE_OF_WORKERS
    assert members(node) == [1, 0, 0, 0]
    node.unread[settled] = joins(range(2, 10)) + frame(wire.LEAVE, b"\0", 1) + frame(wire.LEAVE, b"\0", 2)
    node.unread[first] = node.unread[second] = joins(range(1, 9)) + STATE_OF_WORKERS
    came = node.now + 0.05
    assert members(node) == [0, 8, 0, 0]
    assert members(node) == [0, 8, 8, 0]
    assert node.greeted <= came
    assert members(node) == [7, 8, 8, 0]


def test_results_pass_a_crowd_that_waits_on_their_relay(monkeypatch):
    machine = Machine()
    tasks = machine.ask(1, 4)
    for name in "CROWD_JOINS", "STEP_JOINS", "JOINS_PER_S":
        monkeypatch.setattr(intake, name, 0)
    newcomer = machine.workers[machine.join()]
    machine.run(0.05)
    machine.finish(tasks)
    assert sum(map(len, machine.active.rows)) == 4 and not newcomer.welcome


def test_one_bad_hello_in_a_crowd_costs_the_others_nothing(node):
    first, *_ = node.links
    bad = Hello(protocol=PROTOCOL, token="", name="w", handlers=[("h", None)], identity=b"forged")
    node.unread[first] = joins([1, 2]) + frame(wire.JOIN, wire.SERIAL.pack(3) + encode(bad), 3) + joins([4])
    assert members(node) == [3, 0, 0, 0]
    assert [node.gateway.roster.names[each] for each in node.gateway.roster.hellos] == ["w1", "w2", "w4"]


def test_waiting_crowds_are_greeted_before_the_sockets_are_read_within_the_same_budget(node):
    for link in node.links:
        node.unread[link] = joins(range(1, 11)) + STATE
    assert members(node) == [10, 0, 0, 0]
    node.gateway.greet_crowds(node.now)
    assert [len(node.gateway.relays.members(link)) for link in node.links] == [10, 10, 0, 0]
    assert members(node) == [10, 10, 0, 0]
    assert members(node) == [10, 10, 10, 0]
