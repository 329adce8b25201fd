from tests.known.symptom import known, shows
from tests.seats.bench import Bench
from tests.seats.test_hearing import hold_frames
from tests.seats.test_roll_call import outcome


@known("the cut of a node's only worker looks like that worker's own")
def test_a_node_that_cannot_hear_its_only_worker_does_not_call_it_silent():
    bench = Bench(fanout=3, deadline=20, floor=0.1)
    cut_off, *_ = bench.hire("abc", work_s=0.8)
    bench.submit()
    bench.run(0.3)
    release = hold_frames(cut_off)
    bench.run(1.6)
    release()
    bench.run(0.5)
    shows(outcome(bench) == [("complete", {"fresh": 2, "silent": 1})])
    assert outcome(bench) == [("complete", {"fresh": 3})]


@known("packet loss is noticed only once three workers have been heard late")
def test_a_small_node_that_loses_packets_does_not_call_a_worker_silent():
    bench = Bench(fanout=4, deadline=20)
    unlucky, *others = bench.hire("aaaa", work_s=1)
    bench.submit()
    bench.run(0.3)
    release, releases = hold_frames(unlucky), [hold_frames(worker) for worker in others[:2]]
    bench.run(0.45)
    for each in releases:
        each()
    bench.run(1.2)
    release()
    bench.run(0.2)
    shows(outcome(bench) == [("complete", {"fresh": 3, "silent": 1})])
    assert outcome(bench) == [("complete", {"fresh": 4})]
