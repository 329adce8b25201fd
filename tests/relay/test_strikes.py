"""A relay's trouble benches none of its workers."""

import pytest

from tallyhouse.gateway.seating.benching import STRIKES
from tallyhouse.wire import bitmaps
from tallyhouse.wire.mesh import Sealed, round_key
from tests.relay.bench import Machine


@pytest.mark.parametrize("paused", ["before the rounds", "with their tasks"])
def test_a_task_that_a_relay_held_up_is_no_strike(paused):
    machine, numbers = Machine(), range(1, STRIKES + 1)
    machine.frozen.add("relay")
    if paused == "before the rounds":
        machine.run(1)
        machine.frozen.clear()
        machine.run(1)
    for number in numbers:
        machine.ask(number, seats=4, wait_s=0)
    machine.run(1)
    machine.frozen.clear()
    machine.run(1)
    assert all(len(core.tasks) == STRIKES for core in machine.workers.values())
    overdue = bitmaps.pack(bitmaps.every(4))
    machine.active.update(sealed=[Sealed(round_key(1, number), overdue=overdue) for number in numbers])
    assert len(machine.active.gateway.roster.benching.causes) == 4 * (paused == "before the rounds")
