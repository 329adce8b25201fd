"""The promises, for inputs that are submitted together and so travel in bundles."""

import asyncio

import pytest

from tallyhouse.gateway.seating import assignments
from tallyhouse.gateway.seating.assignment import Assignment
from tallyhouse.rounds.leading import open_rounds
from tests.sim.system.clients import Clients
from tests.sim.system.workloads import LONG
from tests.sim.system.world import simulate

BUNDLED = LONG._replace(
    jobs=(1,),
    periods_s=(None,),
    slots=(4, 32, 32),
    deadlines_s=(4.0, 6.0, 12.0),
    fanout_shares=(0.25, 0.5, 1.0),
    key_share=0.95,
    cancel_share=0.05,
    most_rounds=20,
)


@pytest.fixture(autouse=True)
def in_bursts(monkeypatch):
    submit = Clients._submit
    monkeypatch.setattr(Clients, "_submit", lambda self: asyncio.gather(*(submit(self) for _ in range(7))))
    monkeypatch.setattr(assignments, "ADOPTED_ROUNDS", 5)
    monkeypatch.setattr(open_rounds, "ENTRY_TAKEOVERS", 3)
    for least in "rounds.leading.closing.stencil.LEAST_SEALS", "rounds.replicated.bulk.openings.LEAST_ROUNDS":
        monkeypatch.setattr(f"tallyhouse.{least}", 2)
    monkeypatch.setattr("tallyhouse.storage.history_packs.LEAST_RECORDS", 2)
    monkeypatch.setattr("tallyhouse.rounds.replicated.cancels.ENTRY_STOPS", 3)


@pytest.mark.parametrize("seed", [pytest.param(seed, marks=pytest.mark.slow) for seed in range(4, 40)])
def test_no_promise_breaks(seed):
    simulate(seed, workload=BUNDLED)


def test_bundles_form_and_part(monkeypatch):
    sizes, part = [], Assignment.part
    monkeypatch.setattr(
        Assignment, "part", lambda self, keys: sizes.append(len(self.keys)) or part(self, keys)
    )
    for seed in range(4):
        simulate(seed, workload=BUNDLED)
    assert max(sizes) > 2
