import numpy as np
import pytest

from tallyhouse.gateway.presence.leases import CONNECTION_BITS, connections_of
from tallyhouse.gateway.seating import _holds, hold_rules


@pytest.mark.parametrize("seed", range(200))
def test_the_native_passes_follow_their_definitions(seed):
    random = np.random.default_rng(seed)
    size, count = int(random.integers(1, 40)), int(random.integers(0, 60))

    def leases_of(connections):
        serials = random.integers(0, 3, len(connections))
        return np.where(serials > 0, serials << CONNECTION_BITS | connections, 0)

    of_connection = leases_of(np.arange(size))
    unsure, able = random.random((2, size)) < [[0.2], [0.7]]
    live = np.where((random.random(size) < 0.7) & ~unsure & (of_connection != 0), of_connection, -1)
    missed = unsure, random.choice([-1.5, 2.25, 7.0, np.inf], size)
    leases = leases_of(random.integers(0, size, count))
    seats = random.integers(0, random.choice([9, 65_000]), count)
    attempts = random.choice([0, 0, 0, 1, 63], count)
    given = random.choice([0, 65_530, 1 << 33], size) + random.integers(0, 12, size)
    received = (given - random.integers(-1, 6, size)).astype("u2")  # it wraps, and a worker may overstate it
    tasks = given[connections_of(leases)] - random.integers(0, 8, count)
    arrived = random.bytes(random.choice([0, 1, 9000]))
    others = random.integers(0, size, 4).tolist()
    for name, arguments in {
        "sort_out": (leases, seats, attempts, tasks, live, of_connection, *missed, given, received, arrived),
        "group": (seats, random.integers(0, random.choice([1, 3, 256]), count)),
        "holders": (leases, seats - 1, arrived, of_connection),
        "leased": (tasks, leases, np.unique(given[:5] - 1)),
        "count_able": (leases, others, live, able),
        "find_any": (np.array_split(leases, 7), np.unique(leases_of(random.integers(0, size, 3)))),
    }.items():
        assert getattr(_holds, name)(*arguments) == getattr(hold_rules, name)(*arguments)
