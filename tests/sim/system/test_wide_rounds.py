"""The promises, for rounds that pass for wide, whose gateways put off some news of their seats."""

import pytest

from tallyhouse.gateway.seating import news
from tests.sim.system.workloads import CROWD
from tests.sim.system.world import simulate

SPARE_WORKERS = CROWD._replace(fanout_shares=(0.25, 0.4))
SURELY_SPARE = CROWD._replace(fanout_shares=(0.1,), versions=((None,),))


@pytest.fixture(autouse=True)
def as_if_wide(monkeypatch):
    monkeypatch.setattr(news, "WIDE_HOLDS", 1)
    monkeypatch.setattr(news, "WIDE_SEATS", 1)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(1, 20))
@pytest.mark.parametrize("workload", [SPARE_WORKERS, SURELY_SPARE])
def test_no_promise_breaks(seed, workload):
    simulate(seed, workload=workload)


def test_rounds_pass_for_wide(monkeypatch):
    kept, keep = [], news.News._keep_wide
    monkeypatch.setattr(news.News, "_keep_wide", lambda *given: kept.append(keep(*given)))
    simulate(0, workload=SPARE_WORKERS)
    simulate(0, workload=SURELY_SPARE)
    assert kept
