"""The live count of workers behind a relay that is in trouble, on the real cores."""

import pytest

from tallyhouse.liveness.count import LiveCount
from tallyhouse.wire.api import CountLive
from tallyhouse.wire.census import CENSUS_S
from tests.relay.bench import STEP_S, Machine


class Counted:
    """A machine of workers, and a catalog replica that hears both of its gateways."""

    def __init__(self, workers=4):
        self.machine = Machine(workers)
        self._count, self._census_at = LiveCount(self.machine.now), self.machine.now
        assert self.run(1)[-1] == workers

    def run(self, seconds):
        machine, counts = self.machine, []
        for _ in range(round(seconds / STEP_S)):
            machine.run(STEP_S)
            if machine.now >= self._census_at:
                self._census_at += CENSUS_S
                for name, node in machine.nodes.items():
                    self._count.hear(name, (name, 0), node.gateway.census(machine.now), machine.now)
            self._count.tick(machine.now, 0.0)
            counts.append(self._count.read(CountLive(), {"a", "b"}, {"a", "b"}, machine.now).live.count)
        return counts

    def starve(self, stopped_s, running_s, turns):
        counts = []
        for _ in range(turns):
            self.machine.frozen.add("relay")
            counts += self.run(stopped_s)
            self.machine.frozen.remove("relay")
            counts += self.run(running_s)
        return counts


@pytest.mark.parametrize("running_s", [STEP_S, 0.05, 0.2, 0.6])
@pytest.mark.parametrize("stopped_s", [0.3, 0.55, 0.65, 0.72, 0.8])  # after longer stalls, workers leave
def test_a_starved_relays_workers_are_counted_or_the_count_is_unknown(stopped_s, running_s):
    """Its first stall looks like its machine's death, and may lower the count until the next census."""
    counted = Counted()
    counted.starve(stopped_s, running_s, turns=2)
    assert set(counted.starve(stopped_s, running_s, turns=6)) <= {4, None}
    assert set(counted.run(3)[-400:]) == {4}


def test_a_worker_that_joins_a_starved_relay_is_not_missed():
    counted = Counted()
    counted.starve(0.8, 0.05, turns=2)
    counted.machine.join()
    counted.starve(0.8, 0.05, turns=2)
    assert set(counted.starve(0.8, 0.05, turns=4)) <= {5, None}


def test_a_machine_that_dies_leaves_the_count_and_never_makes_it_unknown():
    counted = Counted()
    counted.machine.frozen |= {"relay", 1, 2, 3, 4}
    counts = counted.run(2)
    assert None not in counts and counts[-1] == 0


def test_the_count_is_known_again_soon_after_a_starved_machine_dies():
    counted = Counted()
    counted.starve(0.8, 0.2, turns=3)
    counted.machine.frozen |= {"relay", 1, 2, 3, 4}
    assert counted.run(2.6)[-1] == 0


def test_a_hello_that_waited_out_a_freeze_does_not_count_a_worker_that_has_died_since():
    counted = Counted()
    machine = counted.machine
    machine.frozen.add("relay")
    machine.frozen.add(number := machine.join())
    counted.run(4)
    machine.frozen.remove("relay")
    machine.until(lambda: len(machine.active.gateway.roster.hellos) == 5)
    machine.kill(number)
    assert set(counted.run(1)) <= {0, 4, None}


@pytest.mark.parametrize("frozen", [{"relay"}, {"relay", 1, 2, 3, 4}])
def test_a_machine_that_thaws_after_long_returns_to_the_count_and_never_makes_it_unknown(frozen):
    counted = Counted()
    counted.machine.frozen |= frozen
    counted.run(3)
    counted.machine.frozen -= frozen
    assert None not in counted.run(2)


def test_a_link_that_was_late_before_it_had_workers_casts_no_doubt_on_their_deaths():
    counted = Counted(workers=0)
    counted.starve(1.4, 0.1, turns=1)
    number = counted.machine.join()
    assert counted.run(0.5)[-1] == 1
    counted.machine.frozen |= {"relay", number}
    counts = counted.run(2)
    assert None not in counts and counts[-1] == 0
