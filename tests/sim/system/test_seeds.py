import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.sim.system.planted import BUGS
from tests.sim.system.world import simulate

# A change to any timing moves what a seed does, so each of these also has a direct test.
FOUND_BUGS = [
    1795,  # a result whose worker had left was counted without its name
    1956,  # a census that a partition had held up was taken for a new one
    9497,  # a new leader held overdue rounds while it waited for a slow gateway
    16574,
    1791,  # five replicas that apply in batches had never all caught up at one instant
    15496,
    7020,  # a repeated submit is rightly refused if its job closed while its input was queued
    8879,  # a node gave no live count, as its one witness had only just regained a majority
    5266,  # as a cut healed, the replicas heard different gateways, and a node gave no live count
    5862,
    13806,
    10737,  # a new leader waited half a second past a deadline, and was lost as it sealed
    18698,  # a new leader opened no round for a second, as half of the gateways had gone with a reboot
    14112,  # a leader with a full disk reached one follower, and neither committed nor stepped down
]
PROMISES = {
    "receipt_before_the_sync": {1},
    "seal_by_a_deposed_leader": {1, 2},
    "forgotten_refusal": {1},
    "snapshot_without_outcomes": {1},
    "old_resend_is_not_looked_up": {1},
    "worker_counts_twice": {1},
    "old_disk_is_trusted": {1, 2},
    "slow_takeover": {3},
    "deaths_lower_the_floor": {4},
    "followers_never_relay": {4},
    "late_work_joins_another_question": {5},
    "silent_workers_stay_live": {6},
}


@pytest.mark.parametrize("seed", [*range(10), *FOUND_BUGS])
def test_no_promise_breaks(seed):
    simulate(seed)


@pytest.mark.parametrize("name", BUGS)
def test_a_planted_bug_is_caught_by_the_checker_of_its_promise(name):
    bug = BUGS[name]
    assert any(bug.broken_promise(seed) in PROMISES[name] for seed in range(100))


def test_a_seed_replays_exactly_in_another_process():
    simulate(3)  # must leave nothing behind
    seen = simulate(4)
    program = "from tests.sim.system.world import simulate; s = simulate(4); print(s.seals, s.outcomes)"
    replay = subprocess.run(
        [sys.executable, "-c", program],
        cwd=Path(__file__).parents[3],
        env=os.environ | {"PYTHONHASHSEED": "random"},
        capture_output=True,
        text=True,
        check=True,
    )
    assert seen.outcomes
    assert replay.stdout == f"{seen.seals} {seen.outcomes}\n"
