from tests.known.symptom import known, shows
from tests.seats.bench import Bench
from tests.seats.test_roll_call import outcome


@known("any gateway that is lost may be the one that the worker had just reached")
def test_a_worker_that_hung_up_is_awaited_for_three_seconds_though_another_gateway_is_lost():
    bench = Bench(deadline=30)
    _, [dead] = bench.hire("ab", work_s=0), bench.hire("a")
    bench.submit()
    bench.run(0.5)
    dead.hang_up()
    bench.run(2)
    bench.nodes["c"].kill()
    bench.run(2)
    shows(not bench.seals)
    assert outcome(bench) == [("complete", {"fresh": 2, "silent": 1})]
