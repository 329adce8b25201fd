import pytest

from tallyhouse.rounds.replicated.objects import leases, pins
from tests.sim.system.promises import Broken
from tests.sim.system.stored import simulate_stored
from tests.sim.system.test_seeds import slow


@pytest.mark.parametrize("seed", slow(*range(8)))
def test_no_needed_object_is_swept_and_no_other_is_kept_through_every_fault(seed):
    assert simulate_stored(seed)["Lease"]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("module", "name", "finding"), [(leases, "pin_results", "seal .* names"), (pins, "pin", "names")]
)
def test_a_value_that_pins_nothing_is_caught(monkeypatch, module, name, finding):
    monkeypatch.setattr(module, name, lambda *_, **__: None)
    with pytest.raises(Broken, match=finding):
        for seed in range(20):
            simulate_stored(seed)
