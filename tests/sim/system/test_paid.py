import pytest

from tallyhouse.worker.core import WorkerCore
from tests.sim.system.paid import simulate_paid
from tests.sim.system.promises import Broken
from tests.sim.system.test_seeds import slow


@pytest.mark.parametrize("seed", slow(*range(16)))
def test_budgets_and_confirmed_saves_hold_through_every_fault(seed):
    simulate_paid(seed)


@pytest.mark.slow
def test_a_worker_that_runs_again_with_no_permit_is_caught(monkeypatch):
    monkeypatch.setattr(WorkerCore, "may_run_again", lambda *_: True)
    with pytest.raises(Broken, match="runs began past the budget"):
        for seed in range(20):
            simulate_paid(seed)
