"""A gateway is sent as many bytes of inputs ahead as it soon reads."""

import pytest

from tallyhouse.limits import MIB
from tallyhouse.rounds.leading.presence.gateways import Session
from tallyhouse.wire.mesh import Report

INPUT_BYTES = 64 << 10


def window_after(*trips):
    """In MiB. On each trip, the gateway is sent so many inputs or its whole window, and takes so long."""
    session, clock = Session((0, "a"), (1, 1), heard=0.0, known_at=0.0), 0.0

    def fill(most):
        count = 0
        while count < most and session.can_take_input(INPUT_BYTES):
            session.count_input(INPUT_BYTES)
            count += 1
        return count

    for serial, (inputs, seconds) in enumerate(trips, 1):
        fill(inputs)
        update, clock = session.take_update(clock), clock + seconds
        session.hear(Report(session.id, serial, clock, clock, applied=update.serial), clock)
    return fill(1000) * INPUT_BYTES / MIB


@pytest.mark.parametrize(
    ("trips", "mebibytes"),
    [
        ([], 2),
        ([(1000, 0.01)], 8),
        ([(1000, 0.05)], 4),
        ([(1000, 0.5)], 2),
        ([(1000, 0.01), (1000, 1.0)], 2),
        ([(1, 0.0001)], 2),
    ],
)
def test_the_window_follows_the_rate_at_which_many_inputs_were_read(trips, mebibytes):
    assert window_after(*trips) == mebibytes
