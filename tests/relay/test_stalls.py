"""A relay beside gateways that freeze."""

from random import Random

import pytest

from tallyhouse.relay.core import Relay
from tallyhouse.timers import GREETING_S, LONGEST_GRACE_S
from tallyhouse.wire.mesh import FillSeats, round_key
from tests.relay.bench import LINK_HELLO, Machine, Node


def machine_with(nodes, seed=0):
    machine = Machine(workers=0)
    machine.nodes, machine._places, machine._arrived = {name: Node() for name in nodes}, {}, []
    machine.relay = Relay({name: f"{name}:1" for name in nodes}, LINK_HELLO, Random(seed), machine.now)
    machine.run(1)
    machine.join()
    machine.run(0.5)
    return machine


@pytest.mark.parametrize("stalled", ["gateway", "relay"])
def test_a_frozen_relay_makes_the_count_unknown_only_if_it_was_itself_late_before(stalled):
    machine = machine_with("a")
    node = machine.active
    node.stalled, machine.frozen = stalled == "gateway", {stalled}
    machine.run(0.7)
    node.stalled, machine.frozen = False, set()
    machine.run(0.5)
    machine.frozen = {"relay"}
    machine.run(1.3)
    assert bool(node.gateway.census(machine.now).unjudged) == (stalled == "relay")


@pytest.mark.parametrize("seed", range(5))
def test_workers_are_back_within_the_grace_when_the_active_and_standby_nodes_both_freeze(seed):
    machine = machine_with("abcde", seed)
    machine.active.stalled = machine.standby.stalled = True
    well = [node for node in machine.nodes.values() if not node.stalled]
    took_s = machine.until(lambda: any(node.gateway.roster.live.any() for node in well))
    assert took_s < LONGEST_GRACE_S - 3 * GREETING_S


def test_a_task_that_lies_in_a_frozen_relay_never_counts_as_having_reached_its_worker():
    machine = machine_with("a")
    node = machine.active
    machine.frozen = {"relay"}
    machine.ask(1, seats=1, deadline=20)
    machine.run(6)
    node.update(fills=[FillSeats(round_key(1, 1))])  # so that it reports the round again
    machine.run(0.3)
    [progress] = node.rounds[1].progress
    assert progress.sent and not progress.reached


def test_a_task_that_never_reached_a_relay_is_not_taken_for_drained_because_the_relay_was_asked_to_move():
    machine = Machine(workers=1)
    node = machine.active
    (link,) = node.links
    machine.frozen.add("relay")
    machine.ask(1, 1, deadline=10)
    node.gateway.connections.move_relay(link, [], machine.now)
    machine.run(1.3)
    node.hang_up(link)
    machine.run(0.3)
    (progress,) = node.rounds[1].progress
    assert progress.sent and not progress.drained and not progress.reached
