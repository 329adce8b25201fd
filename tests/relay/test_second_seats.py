"""A worker that has answered a round gets no other seat in it, though its relay has changed gateway."""

import pytest

from tallyhouse.errors import Unavailable
from tallyhouse.model.outcome import Code
from tallyhouse.wire import bitmaps
from tallyhouse.wire.mesh import FillSeats, round_key
from tests.relay.bench import Machine


@pytest.mark.parametrize("value", [1, "a value that travels as a blob"])
@pytest.mark.parametrize("outcome", [1, Code.HANDLER_ERROR])
def test_a_seat_goes_to_the_one_worker_whose_result_the_relay_did_not_bring(value, outcome):
    machine = Machine()
    tasks, new = machine.ask(1, seats=3, deadline=30), machine.standby
    machine.finish(tasks, value)
    machine.relay.lose(machine.relay.links.active, Unavailable("closed"), machine.now)
    machine.until(lambda: new.rows and new.gateway.roster.live.sum() == 4)
    new.answer(outcome)
    machine.run(0.3)
    new.update(fills=[FillSeats(round_key(1, 1), bitmaps.pack(0b11000))])
    machine.run(0.3)
    busy = {number for number, core in machine.workers.items() if core.tasks}
    assert busy == machine.workers.keys() - tasks.keys()
    assert (new.rounds[1].seated, new.seats(1, "waiting")) == (4, [4])
