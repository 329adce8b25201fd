from tallyhouse.liveness.count import LiveCount
from tests.known.symptom import known, shows
from tests.liveness.test_count import BOTH, B, Replica, census


@known("a gateway that is slow to start looks like one that is cut off, which must not hide the count")
def test_after_a_restart_the_count_awaits_the_workers_of_a_gateway_that_is_slow_to_start():
    replica = Replica()
    replica.count = LiveCount(0.0, has_restarted=True)
    meanwhile = replica.run(3, {B: census([4])})
    assert replica.run(2, BOTH)[-1] == 4
    shows(1 in meanwhile)
