"""What a gateway makes of a relayed worker that is silent or dead."""

import pytest

from tallyhouse.gateway.presence.connections import LINK_MOVE_S
from tallyhouse.gateway.presence.leases import Cause
from tallyhouse.gateway.seating.supply import count_supply
from tallyhouse.wire.bitmaps import unpack
from tallyhouse.wire.mesh import AWAY
from tallyhouse.wire.spans import Spans
from tests.gateway.bench import NEED
from tests.relay.bench import Machine


def test_a_silence_goes_on_ageing_once_it_is_longer_than_a_relay_can_say():
    machine = Machine()
    machine.frozen.add(1)
    frozen_at, gateway = machine.now, machine.active.gateway
    machine.run(6)
    supply = count_supply(gateway.roster, gateway.leases, [NEED], machine.now)[NEED][NEED]
    [(_, since)] = AWAY.iter_unpack(supply.away)
    assert supply.unheard == (0, 1) and abs(since - frozen_at) < 0.4


def test_a_long_silence_does_not_begin_again_when_the_worker_is_sent_away():
    machine = Machine()
    machine.frozen.add(1)
    frozen_at, gateway = machine.now, machine.active.gateway
    gateway.leases.leavers.patience = 30
    machine.until(lambda: len(gateway.roster.hellos) == 3)
    machine.run(0.1)
    supply = count_supply(gateway.roster, gateway.leases, [NEED], machine.now)[NEED][NEED]
    [(_, since)] = AWAY.iter_unpack(supply.away)
    assert abs(since - frozen_at) < 0.4


def test_a_worker_that_dies_while_its_relay_is_being_moved_has_not_drained():
    machine = Machine()
    tasks, node = machine.ask(1, 4), machine.active
    machine.standby.stalled = True
    machine.run(2)  # so that the relay has no other link
    [link] = node.links
    node.gateway.connections.move_relay(link, [], machine.now)
    machine.kill(1)
    machine.until(lambda: tasks[1].seat not in node.seats(1, "running"))
    assert tasks[1].seat in node.seats(1, "reached") and not node.seats(1, "drained")


def test_a_silent_relay_is_not_picked_to_move(monkeypatch):
    machine, moved = Machine(workers=1), []
    gateway = machine.active.gateway
    monkeypatch.setattr(gateway.connections, "move_relay", lambda link, *_: moved.append(link))
    machine.frozen.add("relay")
    machine.until(lambda: gateway.roster.unsure.any())
    assert gateway.roster.live.any()
    rebalancer = gateway.rebalancer
    rebalancer._moves_per_s, rebalancer._lead = 100, 100
    machine.run(0.5)
    assert not moved


@pytest.mark.parametrize("shut", ["", "the node is draining"])
def test_a_relay_that_died_as_it_was_told_to_move_keeps_its_link_unless_the_gateway_is_closing(shut):
    machine = Machine()
    node = machine.active
    [link] = node.links
    machine.frozen.add("relay")
    node.gateway.connections.move_relay(link, [], machine.now)
    node.gateway.connections.shut = shut
    machine.run(LINK_MOVE_S + 1)
    assert (link in node.links) == (not shut)


def test_a_connection_that_broke_gets_the_grace_that_it_would_at_a_node():
    machine = Machine()
    tasks, node = machine.ask(1, 4, deadline=60), machine.active
    machine.kill(1, by_worker=False)
    machine.until(lambda: tasks[1].seat not in node.seats(1, "running"))
    [absence] = node.rounds[1].absences
    assert unpack(absence.seats) == 1 << tasks[1].seat and not absence.is_excused
    assert not node.rounds[1].ended and node.live() == 3


def test_a_worker_that_gives_up_on_its_welcome_has_not_ended():
    machine = Machine(workers=0)
    node, number = machine.active, machine.join()
    machine.frozen.add(number)
    machine.relay.workers.receive(Spans.of([(number, machine._unread.pop(number))]), machine.now)
    machine.until(lambda: node.gateway.roster.hellos)
    machine.kill(number)
    machine.until(lambda: not node.gateway.roster.hellos)
    machine.run(0.1)
    assert [closing.cause for *_, closing in node.gateway.leases.closings.values()] != [Cause.DEATH]
    assert node.gateway.leases.leavers.count(NEED) == 1
