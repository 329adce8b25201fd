"""How little a relay adds to a round's time."""

import random

import pytest
from msgspec.msgpack import encode

from tallyhouse.gateway.core import Gateway
from tallyhouse.gateway.presence.relays import Rhythm
from tallyhouse.gateway.seating import assignments
from tallyhouse.wire import relay as wire
from tallyhouse.wire.frames import frame
from tallyhouse.wire.mesh import TICK_S
from tallyhouse.wire.spans import Spans
from tests.relay.bench import LINK_HELLO, STEP_S, Machine


@pytest.mark.parametrize("trip_s", [0.0002, 0.01])
def test_a_relay_is_asked_to_lead_each_tick_by_its_round_trip_and_no_more(trip_s):
    gateway, now, lead_s = Gateway("a", bytes(32), str, random.Random(0), 16), 100.0, 0.02
    link, on_their_way = gateway.numbers.take(), []
    gateway.connections.connect(link, now)
    gateway.receive(Spans.of([(link, frame(wire.LINK, encode(LINK_HELLO)))]), now)
    gateway.step(now)
    for _ in range(2500):
        now += TICK_S
        on_their_way.append(now - lead_s - 0.003)
        arrived = [stamp for stamp in on_their_way if stamp + trip_s <= now]
        del on_their_way[: len(arrived)]
        states = b"".join(frame(wire.STATE, wire.STATE_HEAD.pack(stamp, 0.1, 1)) for stamp in arrived)
        gateway.receive(Spans.of([(link, states + frame(wire.PING))]), now)
        [(_, written)] = gateway.relays.flush(Rhythm(now + TICK_S, TICK_S), now)
        lead_s = now + TICK_S - wire.PULSE_BODY.unpack(written[-wire.PULSE_BODY.size :])[1]
    assert trip_s - 0.004 < lead_s < trip_s + 0.001


@pytest.mark.parametrize("size", [1, 40, 300, 70_000])
def test_a_task_that_waited_for_its_relay_still_starts_on_time(size):
    machine = Machine()
    machine.frozen.add("relay")
    starts = machine.now + 0.025
    machine.ask(1, 1, input=encode(bytes(size)), start=0.025, wait_s=0.02)
    machine.frozen.clear()
    machine.run(0.02)
    [task] = (task for core in machine.workers.values() for task in core.tasks.values())
    assert starts <= task.starts < starts + 2 * STEP_S + 0.002


@pytest.mark.parametrize(("protocol", "least_s", "most_s"), [(3, 0.08, 0.1), (2, 0.13, 0.16)])
def test_a_relay_leaves_a_silent_node_sooner_once_that_is_voted_out(protocol, least_s, most_s):
    machine = Machine()
    machine.ask(1, 4, wait_s=0.5)
    old, new = machine.active, machine.standby
    for hello in new.gateway.relays.hellos.values():
        hello.protocol = protocol
    machine.until(lambda: machine.relay.links.active.heard == machine.now)
    old.stalled, machine.relay.links.active.node = True, "old"
    new.gateway.standbys.note_deposed("old")
    assert least_s <= machine.until(lambda: machine.active is new) <= most_s


def test_a_relay_stays_with_a_node_that_was_voted_out_and_is_still_heard():
    machine = Machine()
    machine.ask(1, 4, wait_s=0.5)
    old, machine.relay.links.active.node = machine.active, "old"
    for _ in range(20):
        machine.standby.gateway.standbys.note_deposed("old")
        machine.run(0.085)
    assert machine.active is old and not machine.relay.links.counters


def test_the_seats_of_a_switch_are_adopted_as_soon_as_its_crowd_has_come(monkeypatch):
    monkeypatch.setattr(assignments, "GATHER_ROWS", 4)
    machine = Machine()
    machine.ask(1, 4, wait_s=0.5)
    machine.active.stalled, new = True, machine.standby
    machine.until(lambda: machine.active is new)
    assert machine.until(lambda: 1 in new.rounds and new.seats(1, "running")) < assignments.GATHER_S / 2
