from tests.known.symptom import known, shows
from tests.seats.bench import Bench
from tests.seats.test_roll_call import outcome


@known("a grace starts again twice at most")
def test_a_worker_keeps_its_seat_while_each_gateway_that_it_dials_is_lost():
    bench = Bench(fanout=3, deadline=30, floor=0.1)
    unlucky, *_ = bench.hire("abb", work_s=1)
    bench.submit()
    bench.run(0.4)
    bench.nodes["a"].kill()
    bench.restart("a")
    for node in "caca":
        bench.run(2)
        unlucky.connect(node)
        bench.nodes[node].kill()  # before it has read the hello
        bench.restart(node)
    bench.run(1)
    unlucky.connect("b")
    bench.run(0.5)
    shows(outcome(bench) == [("complete", {"fresh": 2, "silent": 1})])
    assert outcome(bench) == [("complete", {"fresh": 3})]
