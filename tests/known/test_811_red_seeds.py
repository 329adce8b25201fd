import pytest

from tests.known.symptom import known, shows
from tests.sim.system.promises import Broken
from tests.sim.system.world import simulate


def findings(seed, **choices):
    try:
        simulate(seed, **choices)
    except Broken as broken:
        return " ".join(text for _, text in broken.findings)
    return ""


@pytest.mark.slow
@known("to a node with few workers, a brief cut from them looks like their deaths")
def test_a_node_that_is_cut_from_its_few_workers_keeps_their_seats():
    shows("being complete" in (found := findings(6003233, mix="hearing")))
    assert not found


@pytest.mark.slow
@known("a gateway counts its silent workers whether or not they have had seats")
def test_a_silent_worker_keeps_only_its_own_seat_unknown():
    shows("its unknown seats" in (found := findings(0, workload="overlapping")))
    assert not found
