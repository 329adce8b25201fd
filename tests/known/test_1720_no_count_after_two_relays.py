import pytest

from tests.known.symptom import known, shows
from tests.sim.system.promises import Broken
from tests.sim.system.world import simulate


@pytest.mark.slow
@known("the count is unknown after one relay is killed and another freezes; not traced", strict=False)
def test_a_well_node_has_a_count_after_two_relays_are_lost():
    try:
        simulate(8000)
    except Broken as broken:
        shows("a node had no count" in str(broken))
        raise
