import math

from tests.known.symptom import known, shows
from tests.liveness.test_count import BOTH, A, B, Replica, census


@known("a replica that has restarted does not know how many workers there were")
def test_after_most_nodes_restart_the_count_is_unknown_until_the_workers_have_dialled_again():
    replica = Replica()
    replica.count.tick(0.0, math.inf)
    early = replica.run(1, {A: census([]), B: census([4])})
    assert replica.run(0.6, BOTH)[-1] == 4
    shows(1 in early)
