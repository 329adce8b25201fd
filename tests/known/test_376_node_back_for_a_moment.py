from tests.known.symptom import known, shows
from tests.sim.system.promises import Broken
from tests.sim.system.world import simulate


@known("a leader's word that it hears a node stands for 3 s", strict=False)  # a change of timing moves a seed
def test_there_is_a_count_though_a_lost_node_was_back_for_a_moment():
    try:
        assert simulate(4101285, mix="outages").counts
    except Broken as broken:
        shows("a node had no count" in str(broken))
        raise
