from tests.known.symptom import known, shows
from tests.seats.bench import Bench
from tests.seats.test_roll_call import outcome


@known("each lost gateway renews the seat's grace, as the leader cannot tell that its worker is back")
def test_a_task_lost_with_its_gateway_goes_to_the_idle_worker_though_other_gateways_fail():
    bench = Bench(fanout=1, deadline=10)
    [worker] = bench.hire("a", work_s=0)
    bench.run(0.4)
    bench.nodes["a"].freeze()  # so the task never reaches the worker
    bench.submit(key="k")
    bench.nodes["a"].kill()
    bench.restart("a")
    worker.connect("b")
    for node in "cac":
        bench.run(2.8)
        bench.nodes[node].kill()
        bench.restart(node)
    bench.run(2)
    shows(bench.seals[0].elapsed > 8)
    assert outcome(bench) == [("complete", {"fresh": 1})] and bench.seals[0].elapsed < 4
