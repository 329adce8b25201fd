"""A slow round costs its leader most when its results come, long after it was let in."""

from collections import deque

from tests.known.symptom import known, shows
from tests.rounds.test_overload import STEP_S, Cluster

WORK_S = 15


@known("starts are shed by lag, which shows only when the first rounds' results come")
def test_slow_rounds_at_twice_the_capacity_are_shed_before_any_is_late():
    cluster = Cluster(100, [0] * 200)
    cluster.at_workers = deque([0] * round(WORK_S / STEP_S))
    started, worst_s = cluster.run(4 * WORK_S)
    shows(worst_s > 5)
    assert started
