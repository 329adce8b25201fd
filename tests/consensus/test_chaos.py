import pytest

from tests.sim.chaos import Chaos

FOUND_BUGS = [
    5856,  # a new replica that rebooted just as it was seated still counted as an empty disk
    *(129, 2667, 8470, 11501),  # after a power cut, pairs of candidates split the vote in every term
]


@pytest.mark.parametrize("seed", [*range(100), *FOUND_BUGS])
def test_random_faults_change_no_committed_entry_and_the_group_heals(seed):
    Chaos(seed).run()


def test_a_seed_replays_exactly():
    assert Chaos(7).run().history == Chaos(7).run().history
