import numpy as np
import pytest

from tallyhouse.gateway import _holds, hold_rules
from tallyhouse.gateway.leases import CONNECTION_BITS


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
    leases = leases_of(random.integers(0, size, count))
    seats = random.integers(0, random.choice([9, 65_000]), count)
    others = random.integers(0, size, 4).tolist()
    for name, arguments in {
        "sort_out": (leases, seats, live, of_connection, unsure),
        "count_able": (leases, others, live, able),
        "find_any": (np.array_split(leases, 7), np.unique(leases_of(random.integers(0, size, 3)))),
    }.items():
        assert getattr(_holds, name)(*arguments) == getattr(hold_rules, name)(*arguments)
