import pytest

from tests.sim.system.crowded import Crowded
from tests.sim.system.world import simulate


@pytest.mark.parametrize("seed", [*range(14), 50, 62, 76, 120, 129, 140, 175])
def test_seats_keep_their_labels_through_failovers(seed):
    simulate(seed, kind=Crowded)
