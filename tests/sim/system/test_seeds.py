import os
import subprocess
import sys
from pathlib import Path

import pytest

from tallyhouse.replica.server import Server
from tallyhouse.rounds.leading.pace import Pacer
from tallyhouse.rounds.leading.presence.gateways import Session
from tallyhouse.rounds.leading.seating import offers
from tallyhouse.rounds.replicated.spooling import spools
from tests.sim.system.network import Network
from tests.sim.system.workloads import WORKLOADS
from tests.sim.system.world import has_several_seats, simulate

# Each once showed a fault. Any change of timing moves what a seed does, so a direct test guards each fix too.
ONCE_FAILED = [
    953, 961, 1791, 1795, 1956, 4133, 5266, 5862, 6188, 7020, 7075, 8331, 8631, 8879, 9382, 9497, 10107,
    10737, 13097, 13213, 13806, 13975, 14112, 15041, 15224, 15496, 16574, 17458, 18461, 18698, 18785, 18959,
    19053, 500341, 502603, 550010, 550079, 550113, 9604, 9921, 12155, 12252, 820067, 820087,
    19367, 700966, 701374, 900045, 220528, 2000240, 2001234, 2003444, 3004896,
]  # fmt: skip
ONCE_FAILED_IN_OUTAGES = [
    953, 961, 100861, 102809, 110204, 220528, 302463, 303347, 305849, 4101285, 4102967,
]  # fmt: skip


def slow(*seeds):
    return [pytest.param(seed, marks=pytest.mark.slow) for seed in seeds]


@pytest.mark.parametrize("seed", [*range(10), *slow(*range(10, 400), *ONCE_FAILED)])
def test_no_promise_breaks(seed):
    simulate(seed)


@pytest.mark.parametrize("seed", [*range(3), *slow(*range(3, 100), *ONCE_FAILED_IN_OUTAGES)])
def test_no_promise_breaks_through_outages(seed):
    simulate(seed, mix="outages")


@pytest.mark.parametrize("workload", [None, "full", "aimed"])
@pytest.mark.parametrize("seed", [0, *slow(*range(1, 30), 140)])
def test_no_promise_breaks_while_gateways_hear_badly(seed, workload):
    simulate(seed, mix="hearing", workload=workload)


@pytest.mark.parametrize("seed", [0, *slow(*range(1, 30))])
def test_no_promise_breaks_while_records_are_on_a_bare_majority(seed):
    simulate(seed, mix="copies")


MIXES_SEEDS = {
    None: [*range(400), *ONCE_FAILED],
    "outages": [*range(100), *ONCE_FAILED_IN_OUTAGES],
    "hearing": range(30),
    "gentle": [6004217],
}


@pytest.mark.slow
@pytest.mark.parametrize(
    ("seed", "mix"),
    [(seed, mix) for mix in MIXES_SEEDS for seed in MIXES_SEEDS[mix] if has_several_seats(seed)],
)
def test_a_seed_with_several_seats_also_passes_with_one(seed, mix, monkeypatch):
    """That is another story, and the one in which some of these once failed."""
    monkeypatch.setattr("tests.sim.system.world.SEATS_EACH", ())
    simulate(seed, mix=mix)


@pytest.mark.parametrize("seed", [0, *slow(*range(1, 20))])
def test_no_promise_breaks_through_splits_of_more_nodes_than_replicas(seed):
    simulate(seed, workload="split")


@pytest.mark.parametrize("seed", [0, *slow(*range(1, 20))])
def test_no_promise_breaks_among_tens_of_workers(seed):
    simulate(seed, workload="crowd")


@pytest.mark.parametrize("seed", slow(*range(12)))
def test_no_promise_breaks_with_the_brief_patience(seed):
    """Few other seeds draw a periodic job whose late work has room to join."""
    room = {"late_policies": ("auto", "carry"), "late_windows_s": (30.0,), "late_shares": (0.2, 1.0)}
    simulate(seed, workload=WORKLOADS["brisk"]._replace(periods_s=(0.4, 0.7), patiences_s=(None,), **room))


@pytest.mark.parametrize("workload", ["far", "slow-disks"])
@pytest.mark.parametrize("seed", [0, *slow(*range(1, 8))])
def test_no_promise_breaks_on_far_nodes_or_slow_disks(seed, workload):
    simulate(seed, workload=workload, only=["failover", "freeze", "reboot"])


@pytest.mark.parametrize("mix", [None, "roll-outs"])
@pytest.mark.parametrize("seed", [0, *slow(*range(1, 20))])
def test_no_promise_breaks_while_backlogs_wait_for_their_workers(seed, mix):
    simulate(seed, workload="backlogs", mix=mix)


@pytest.mark.parametrize("mix", [None, "roll-outs"])
@pytest.mark.parametrize("seed", [0, *slow(*range(1, 75))])
def test_no_promise_breaks_among_judges_that_retry_abstain_and_are_rolled_out(seed, mix):
    simulate(seed, workload="judges", mix=mix)


@pytest.mark.parametrize("seed", slow(*range(12)))
def test_no_promise_breaks_while_workers_take_several_seats(seed):
    simulate(seed, workload="samples", mix=[None, "roll-outs"][seed % 2])


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(12))
def test_no_promise_breaks_while_a_panels_workers_drain_in_turn(seed):
    simulate(seed, workload="rolling", mix="roll-outs")


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(12))
def test_every_seal_is_whole_while_only_the_coordinator_fails(seed):
    simulate(seed, workload="whole")


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_no_promise_breaks_among_hundreds_of_workers(seed):
    simulate(seed, workload="throng")


@pytest.mark.slow
@pytest.mark.parametrize(
    ("seed", "choices"), [(6003233, {"mix": "hearing"}), (0, {"workload": "overlapping"})]
)
def test_no_promise_breaks_where_a_silent_worker_s_seats_once_did(seed, choices):
    simulate(seed, **choices)


def test_a_crowd_has_homes_bystanders_and_ticks(monkeypatch):
    used = set()

    def watch(owner, name, what, is_used):
        def spy(*arguments):
            result = right(*arguments)
            used.update([what] * is_used(arguments[0], result))
            return result

        right = getattr(owner, name)
        monkeypatch.setattr(owner, name, spy)

    watch(offers, "home", "homes", lambda _, gateways: bool(gateways))
    watch(Session, "stand_by", "bystanders", lambda *_: True)
    monkeypatch.setattr("tallyhouse.wire.transport.link.Link.has_calls", False)  # all fronts have readers
    monkeypatch.setattr("tallyhouse.replica.server.CALLED_S", 0)
    watch(Server, "_rests_for", "idle fronts", lambda server, rests: rests and not server._told_resting)
    watch(Pacer, "proposed", "ticks", lambda pacer, _: pacer.tick is not None)
    crowd = WORKLOADS["crowd"]._replace(
        workers=(64,),
        relays=(12,),
        fanout_shares=(0.1,),
        periods_s=(0.5,),
        versions=((None,),),
        nodes=("abc",),
    )
    simulate(3, workload=crowd, only=["duplicates"])  # every fourth seed's shards act as if busy
    assert used == {"homes", "bystanders", "idle fronts", "ticks"}


def test_every_fifth_seed_has_inputs_wait_on_disk(monkeypatch):
    spooled = []
    monkeypatch.setattr(spools, "check_room", lambda job, size: spooled.append(job))
    simulate(1, workload=WORKLOADS["whole"]._replace(slots=(1,), faults_s=2.0), only=["failover"])
    assert spooled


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


@pytest.mark.slow
@pytest.mark.parametrize(("seed", "mix"), [(6004217, "gentle"), (5004063, "gentle"), (6006191, "outages")])
def test_an_input_waits_for_a_worker_only_while_its_patience_runs(seed, mix):
    simulate(seed, mix=mix)


@pytest.mark.parametrize("seed", [0, 1])
def test_a_change_of_timing_leaves_a_seed_its_faults(seed, monkeypatch):
    def faults():
        return {name: count for name, count in simulate(seed).tally.items() if name.startswith("fault_")}

    usual, delay = faults(), Network.delay
    monkeypatch.setattr(Network, "delay", lambda self: min(delay(self), delay(self)))
    assert usual and faults() == usual


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("name", ["brisk", "full"])
def test_no_promise_breaks_beside_idle_jobs(name, seed):
    simulate(seed, workload=WORKLOADS[name]._replace(idle_jobs=20, quiet_s=2.0))
