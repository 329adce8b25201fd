"""Faults that come under a grace apart do not keep a lost task from an idle worker."""

from tests.seats.bench import Bench, counts
from tests.seats.test_few_witnesses import lose_gateways
from tests.seats.test_roll_call import outcome


def with_a_lost_task():
    bench = Bench(fanout=1, deadline=10)
    [worker] = bench.hire("a", work_s=0)
    bench.run(0.4)
    bench.nodes["a"].freeze()  # so the task never reaches the worker
    bench.submit(key="k")
    bench.nodes["a"].kill()
    bench.restart("a")
    worker.connect("b")
    return bench


def test_a_task_lost_with_its_gateway_goes_to_the_idle_worker_though_other_gateways_fail():
    bench = with_a_lost_task()
    for node in "cac":
        bench.run(2.8)
        bench.nodes[node].kill()
        bench.restart(node)
    bench.run(2)
    assert outcome(bench) == [("complete", {"fresh": 1})] and bench.seals[0].elapsed < 4


def test_a_seat_with_one_attempt_awaits_a_worker_that_no_gateway_said_had_taken_it():
    bench = Bench(fanout=2, deadline=30, attempts=1)
    unlucky, _ = bench.hire("ab", work_s=0.5)
    bench.run(0.4)
    bench.nodes["a"].lag()
    bench.submit()
    bench.nodes["a"].kill()
    bench.restart("a")
    lose_gateways(bench, "ca")
    bench.run(2)
    unlucky.connect("b")
    bench.run(0.3)
    assert outcome(bench) == [("complete", {"fresh": 2})]


def test_a_task_lost_with_its_gateway_goes_to_the_idle_worker_though_leaders_keep_changing():
    bench = with_a_lost_task()
    for _ in range(5):
        bench.run(2)
        bench.elect()
    bench.run(0.5)
    assert outcome(bench) == [("complete", {"fresh": 1})] and bench.seals[0].elapsed < 4


def test_a_seat_of_an_old_round_stays_in_the_base_for_a_new_leaders_whole_grace():
    bench = Bench(fanout=2, deadline=30)
    bench.job(2, fanout=1, deadline=60)
    [busy] = bench.hire("a", slots=1)
    bench.submit(job=2, key="long")
    bench.hire("b", work_s=0)
    bench.job(3, fanout=2, deadline=30, every=100, input=0)
    bench.run(5)
    assert bench.labels(job=3) == {"fresh": 1, "waiting": 1}
    bench.nodes["a"].kill()
    bench.elect()
    bench.run(2.8)
    busy.work_s = 0
    busy.connect("c")
    bench.run(0.3)
    assert [counts(seal) for seal in bench.seals if seal.job_id == 3] == [{"fresh": 2}]
