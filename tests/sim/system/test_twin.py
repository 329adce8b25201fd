from collections import Counter

import pytest

from tests.sim.system.test_seeds import slow
from tests.sim.system.twin import INSTANT, MIXED, simulate_mixed, twinned
from tests.sim.system.world import simulate


@pytest.mark.parametrize("seed", slow(*range(30)))
def test_a_replay_equals_the_first_apply_under_mixed_work(seed):
    assert simulate_mixed(seed)["commands"]


@pytest.mark.parametrize("seed", slow(*range(2, 30, 3)))
def test_a_replay_equals_the_first_apply_when_workers_answer_at_once(seed):
    assert simulate_mixed(seed, INSTANT)["commands"]


@pytest.mark.parametrize("seed", [0, *slow(*range(1, 20))])
def test_a_replay_equals_the_first_apply_through_every_fault(seed):
    with twinned(seed) as held:
        simulate(seed)
    assert held["commands"]


@pytest.mark.slow
def test_the_mixed_work_reaches_each_way_to_queue_open_and_seal():
    wanted, held = (
        {"widened", "shelved", "alike", "NewKeys", "Unspool", "SealWithdrawn", "TrimJob"},
        Counter(),
    )
    for seed in range(30):
        if not wanted <= held.keys():
            held += simulate_mixed(seed, INSTANT if seed % 3 == 2 else MIXED)
    assert wanted <= held.keys()
