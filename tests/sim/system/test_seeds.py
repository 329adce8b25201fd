import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.sim.system.planted import BUGS
from tests.sim.system.world import simulate

# The promises by which each planted bug may be caught.
PROMISES = {
    "receipt_before_the_sync": {1},
    "seal_by_a_deposed_leader": {1, 2},
    "forgotten_refusal": {1},
    "snapshot_without_outcomes": {1},
    "old_resend_is_not_looked_up": {1},
    "old_disk_is_trusted": {1, 2},
    "slow_takeover": {3},
    "deaths_lower_the_floor": {4},
    "followers_never_relay": {4},
    "late_work_joins_another_question": {5},
    "silent_workers_stay_live": {6},
}
# Or the very words.
FINDINGS = {
    "worker_counts_twice": "counts twice",
    "lagging_gateways_seats_are_silent": "the seats of the living",
    "waiting_seats_leave_the_base": "the seats that wait for a worker",
    "takeover_does_not_wait": "the seats of the living",
    "no_grace_after_an_outage": "the seats of the living",
    "no_grace_after_a_lost_gateway": "the seats of the living",
    "moving_workers_are_silent": "the seats of the living",
    "vacant_seats_stay_unknown": "its unknown seats",
    "dead_workers_seats_are_running": "its running seats",
    "attempts_have_no_limit": "too many attempts",
    "votes_close_while_they_could_turn": "its winner being safe",
    "every_round_settles": "could take late work",
    "versions_are_mixed": "mixed versions",
    "inputs_wait_for_absent_workers": "waited for no busy slot",
    "wall_clock_is_believed": "early",
    "a_gateway_is_taken_to_have_no_workers": "the seats that wait for a worker",
    "a_seats_second_worker_is_forgotten": "the seats that wait for a worker",
    "deaf_gateways_are_believed": "the seats of the living",
    "splits_go_unnoticed": "the seats of the living",
    "one_miss_benches": "the seats that wait for a worker",
}

# Each once showed a fault. Any change of timing moves what a seed does, so a direct test guards each fix too.
ONCE_FAILED = [
    953, 961, 1791, 1795, 1956, 4133, 5266, 5862, 6188, 7020, 7075, 8331, 8631, 8879, 9382, 9497, 10107,
    10737, 13097, 13213, 13806, 13975, 14112, 15041, 15224, 15496, 16574, 17458, 18461, 18698, 18785, 18959,
    19053, 500341, 502603, 550010, 550079, 550113, 9604, 9921, 12155, 12252, 820067, 820087,
    19367, 700966, 701374, 900045, 220528, 2000240, 2001234, 2003444, 3004896,
]  # fmt: skip
ONCE_FAILED_IN_OUTAGES = [953, 961, 100861, 102809, 110204, 220528, 302463, 303347, 305849, 4102967]


def slow(*seeds):
    return [pytest.param(seed, marks=pytest.mark.slow) for seed in seeds]


@pytest.mark.parametrize("seed", [*range(10), *slow(*range(10, 400), *ONCE_FAILED)])
def test_no_promise_breaks(seed):
    simulate(seed)


@pytest.mark.parametrize("seed", [*range(3), *slow(*range(3, 100), *ONCE_FAILED_IN_OUTAGES)])
def test_no_promise_breaks_through_outages(seed):
    simulate(seed, mix="outages")


@pytest.mark.parametrize("workload", [None, "full"])
@pytest.mark.parametrize("seed", [0, *slow(*range(1, 30), 140)])
def test_no_promise_breaks_while_gateways_hear_badly(seed, workload):
    simulate(seed, mix="hearing", workload=workload)


@pytest.mark.parametrize("seed", [0, *slow(*range(1, 20))])
def test_no_promise_breaks_through_splits_of_more_nodes_than_replicas(seed):
    simulate(seed, workload="split")


@pytest.mark.slow
@pytest.mark.timeout(600)
@pytest.mark.parametrize("name", BUGS)
def test_a_planted_bug_is_caught_by_the_checker_of_its_promise(name):
    def is_its_own(promise, text):
        return FINDINGS[name] in text if name in FINDINGS else promise in PROMISES[name]

    bug = BUGS[name]
    seed = next((n for n in range(300) if any(is_its_own(*finding) for finding in bug.findings(n))), None)
    assert seed is not None
    bug.run(seed)  # or it was some other fault that was caught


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
