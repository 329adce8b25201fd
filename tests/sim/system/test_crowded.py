import pytest

from tests.sim.system.crowded import Crowded
from tests.sim.system.moves import Moving
from tests.sim.system.world import simulate

FOUND_BUGS = [
    50,  # a seat whose worker was lost was unoffered after a failover
    62,  # seats that no worker was offered were silent after a failover
    120,  # and after two
    140,  # a living worker's seat was unoffered after two
    175,  # with no failover, a silent seat was offered again, found no worker and became unoffered
]


def seeds(quick, slow):
    return [*quick, *(pytest.param(seed, marks=pytest.mark.slow) for seed in slow if seed not in quick)]


@pytest.mark.parametrize("seed", seeds([*range(14), *FOUND_BUGS], range(200)))
def test_seats_keep_their_labels_through_failovers(seed):
    simulate(seed, kind=Crowded)


@pytest.mark.parametrize("seed", seeds([20, 22, 31, 35, 55], range(100)))
def test_seats_keep_their_labels_when_the_leader_is_lost_between_asks(seed):
    simulate(seed, only=["mid_ask"], kind=Crowded)


# In 237 a thawed gateway took a living worker's seat, and then found no worker for it.
@pytest.mark.parametrize("seed", seeds([237], range(100)))
def test_seats_keep_their_labels_when_gateways_freeze(seed):
    simulate(seed, only=["pause", "pause", "worker_deaths"], kind=Crowded)


# In these, a seat was silent while its worker went from one gateway to the next.
@pytest.mark.parametrize("seed", seeds([0, 4, 66, 69], range(100)))
def test_workers_that_are_sent_away_stay_counted_and_owe_their_seats(seed):
    simulate(seed, kind=Moving)
