import pytest

from tests.sim.chaos import Chaos

FOUND_BUGS = [
    5856,  # a new replica that rebooted just as it was seated still counted as an empty disk
    *(129, 2667, 8470, 11501),  # after a power cut, pairs of candidates split the vote in every term
]


@pytest.mark.parametrize("seed", [*range(100), *FOUND_BUGS])
@pytest.mark.parametrize("compares", [False, True], ids=["no digests", "digests"])
def test_random_faults_change_no_committed_entry_and_the_group_heals(seed, compares):
    chaos = Chaos(seed)
    chaos.group.compares = compares
    chaos.run()


def test_a_seed_replays_exactly():
    assert Chaos(7).run().history == Chaos(7).run().history


@pytest.mark.parametrize("seed", range(20))
def test_a_group_heals_on_far_nodes_and_slow_disks(seed):
    Chaos(seed, is_slow=True).run()
