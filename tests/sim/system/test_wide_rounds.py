"""The promises, for rounds that pass for wide, whose gateways and leaders put off some news of them."""

import pytest

from tallyhouse.gateway.seating import news
from tallyhouse.rounds.leading import open_rounds, tending
from tallyhouse.rounds.leading.seating import offers
from tests.sim.system.workloads import CROWD
from tests.sim.system.world import simulate

SPARE_WORKERS = CROWD._replace(fanout_shares=(0.25, 0.4))
SURELY_SPARE = CROWD._replace(fanout_shares=(0.1,), versions=((None,),))


@pytest.fixture(autouse=True)
def as_if_wide(monkeypatch):
    monkeypatch.setattr(news, "WIDE_HOLDS", 1)
    monkeypatch.setattr(open_rounds, "READ_ROUNDS", 1)
    for module in news, offers, open_rounds:
        monkeypatch.setattr(module, "WIDE_SEATS", 1)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(1, 20))
@pytest.mark.parametrize("workload", [SPARE_WORKERS, SURELY_SPARE])
def test_no_promise_breaks(seed, workload):
    simulate(seed, workload=workload)


@pytest.mark.slow
def test_no_promise_breaks_when_most_looks_are_left_to_the_second_pass(monkeypatch):
    """Work takes no time here, so an entry would otherwise never run out of it."""
    for name in "ENTRY_LOOKS", "TAKEOVER_LOOKS", "BRIEF_LOOKING_S", "MOST_LOOKING_S":
        monkeypatch.setattr(tending, name, 0)
    ready, take = [], open_rounds.OpenRounds.take_ready
    monkeypatch.setattr(
        open_rounds.OpenRounds, "take_ready", lambda self: (ready.append(1) or each for each in take(self))
    )
    for seed in range(6):
        simulate(seed, workload=CROWD)
    assert ready


def test_rounds_pass_for_wide(monkeypatch):
    kept, keep = [], news.News._keep_wide
    monkeypatch.setattr(news.News, "_keep_wide", lambda *given: kept.append(keep(*given)))
    simulate(0, workload=SPARE_WORKERS)
    simulate(0, workload=SURELY_SPARE)
    assert kept
