"""No grace ends while a gateway's relays are behind together, and bytes still come from some."""

import cProfile
import pstats
from random import Random

import pytest

from tallyhouse.relay.core import Relay
from tests.relay.bench import LINK_HELLO, STEP_S, Machine, Node


class Port:
    """One machine's side of a node that it shares."""

    stalled = True  # so the machine does not turn the node

    def __init__(self, node):
        self.gateway, self.links, self.hang_up, self._node = node.gateway, node.links, node.hang_up, node

    @property
    def unread(self):
        return self._node.unread


def run(node, machines, seconds):
    for _ in range(round(seconds / STEP_S)):
        for machine in machines:
            machine.run(STEP_S)
        for link, data in node.turn(machines[0].now)[0]:
            next(each for each in machines if link in each._places)._arrived.append((link, data))


@pytest.mark.parametrize(
    ("relays", "trickles", "holds"), [(3, 1, True), (3, 0, False), (12, 1, False), (12, 2, True)]
)
def test_a_full_network_holds_graces_and_dead_machines_do_not(relays, trickles, holds):
    node, machines = Node(), [Machine(workers=0) for _ in range(relays)]
    for machine in machines:
        machine.nodes, machine._places, machine._arrived = {"a": Port(node)}, {}, []
        machine.relay = Relay({"a": "a:1"}, LINK_HELLO, Random(0), machine.now)
    run(node, machines, 0.5)
    for machine in machines:
        machine.join()
    run(node, machines, 0.5)
    began, slow = node.now, [(machine, machine.relay.links.active) for machine in machines[:trickles]]
    for machine in machines:
        machine.cut = True
    for _ in range(12):
        run(node, machines, 0.25)
        for machine, link in slow:
            backlog = b"".join(link.outbox)
            node.unread[machine._places[link]] += backlog[:1]
            link.outbox[:] = [backlog[1:]]
    assert (node.greeted < began + 1.5) == holds


def calls_to_describe_a_lagging_round(workers):
    machine = Machine(workers)
    machine.ask(1, workers, deadline=30, wait_s=0.2)
    node, machine.cut = machine.active, True
    machine.run(0.3)
    assert len(node.seats(1, "excused")) == workers
    [session] = node.gateway.sessions.values()
    [round_] = session.assignments
    with cProfile.Profile() as profile:
        round_.describe(node.gateway.roster, node.gateway.leases, 0.0, node.now)
    return pstats.Stats(profile).total_calls


def test_a_gateway_that_is_behind_does_nothing_in_python_for_each_lagging_seat():
    assert calls_to_describe_a_lagging_round(40) == calls_to_describe_a_lagging_round(4)
