"""A queue at a node delays many relays at once, and is no evidence about any of their workers."""

from collections import deque

import pytest

from tests.seats.bench import TICK_S
from tests.seats.machines import Bench

MACHINES, SIZE = 60, 2


class Ways:
    """What each machine of node a sends, in order, and each part no sooner than its way allows."""

    def __init__(self, patience=0.2):
        self.bench = Bench(MACHINES, SIZE, fanout=MACHINES * SIZE, deadline=20, patience=patience)
        self.machines = list(self.bench.nodes["a"].machines.values())
        self.delay_s = 0.0
        self._queues = {machine: deque() for machine in self.machines}
        self._stalled_until = dict.fromkeys(self.machines, 0.0)
        for machine, queue in self._queues.items():
            machine.send = lambda data, queue=queue: queue.append((self.bench.now + self.delay_s, data))
        self.bench.submit()
        self.run(0.5)
        assert self.bench.labels() == {"running": MACHINES * SIZE}

    def stall(self, machines, seconds):
        self._stalled_until |= dict.fromkeys(machines, self.bench.now + seconds)

    def run(self, seconds):
        """Returns the most seats that were outside the base at any moment."""
        most = 0
        for _ in range(round(seconds / TICK_S)):
            for machine, queue in self._queues.items():
                while queue and max(queue[0][0], self._stalled_until[machine]) <= self.bench.now:
                    type(machine).send(machine, queue.popleft()[1])
            self.bench.run(TICK_S)
            most = max(most, self.bench.labels().get("silent", 0))
        return most


@pytest.mark.parametrize("patience", [0.2, 1])
def test_relays_that_stall_behind_a_queue_keep_their_seats(patience):
    ways = Ways(patience)
    ways.delay_s = 0.08
    ways.stall(ways.machines[:2], 2)
    assert ways.run(2.5) == 0


def test_so_do_those_that_stall_while_others_lose_packets():
    ways = Ways()
    ways.stall(ways.machines[:1], 1.4)
    ways.stall(ways.machines[1:5], 0.2)
    assert ways.run(2) == 0


def test_and_all_while_nothing_gets_through_and_until_the_last_has_resent():
    ways = Ways()
    ways.stall(ways.machines[:1], 2)
    ways.stall(ways.machines[1:], 0.8)
    assert ways.run(2.5) == 0


def test_and_those_whose_gateway_is_lost_meanwhile():
    ways = Ways()
    ways.stall(ways.machines, 9)
    assert ways.run(0.6) == 0
    ways.bench.nodes["a"].kill()
    assert ways.run(2.5) == 0


@pytest.mark.parametrize("dead", [1, 15])
def test_dead_machines_on_a_clear_network_get_only_the_patience(dead):
    ways = Ways()
    ways.stall(ways.machines[:dead], 99)
    assert ways.run(0.45) == dead * SIZE


def test_those_given_up_stay_so_when_their_gateway_is_lost():
    ways = Ways()
    ways.stall(ways.machines[:3], 99)
    ways.run(0.5)
    ways.bench.nodes["a"].kill()
    ways.run(0.3)
    assert ways.bench.labels()["silent"] == 3 * SIZE


def test_nor_does_a_stall_of_the_gateway_or_of_relays_pass_for_a_queue():
    ways = Ways()
    for paused in ways.machines:
        paused.is_silent = paused in ways.machines[10:]
    ways.run(0.3)
    for paused in ways.machines:
        paused.is_silent = False
    ways.bench.nodes["a"].step = lambda now: [each.step(now) for each in ways.machines]
    ways.run(0.2)
    del ways.bench.nodes["a"].step
    ways.run(0.1)
    ways.stall(ways.machines[:1], 99)
    assert ways.run(0.45) == SIZE


def test_the_dead_are_given_up_once_the_queue_has_gone():
    ways = Ways()
    ways.delay_s = 0.08
    ways.stall(ways.machines[:2], 99)
    assert ways.run(1) == 0
    ways.delay_s = 0.0
    assert ways.run(1.8) == 2 * SIZE


def test_and_after_a_grace_if_all_have_died():
    ways = Ways()
    ways.stall(ways.machines, 99)
    assert ways.run(2.8) == 0
    assert ways.run(0.4) == len(ways.machines) * SIZE


def test_the_death_of_a_gateways_only_two_machines_is_no_sign_of_a_queue():
    bench = Bench(6, SIZE, fanout=6 * SIZE, deadline=20, patience=0.2)
    bench.submit()
    bench.run(0.5)
    for machine in bench.nodes["a"].machines.values():
        machine.is_silent = True
    bench.run(0.45)
    assert bench.labels() == {"running": 4 * SIZE, "silent": 2 * SIZE}
