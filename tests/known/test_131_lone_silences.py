"""A node sees just what it would if the worker had frozen or been cut off, so the seat leaves the base."""

from tests.known.symptom import known, shows
from tests.seats.bench import Bench
from tests.seats.test_hearing import hold_frames
from tests.seats.test_roll_call import outcome


def hold_up_one_worker(nodes, is_acknowledged):
    bench = Bench(fanout=3, deadline=20, floor=0.1)
    unlucky, *_ = bench.hire(nodes, work_s=0.8)
    bench.submit()
    bench.run(0.3)
    release = hold_frames(unlucky, is_acknowledged)
    bench.run(1.6)
    release()
    bench.run(0.5)
    shows(outcome(bench) == [("complete", {"fresh": 2, "silent": 1})])
    assert outcome(bench) == [("complete", {"fresh": 3})]


@known("the proxy acknowledges the node's probe, as a frozen worker's machine does")
def test_a_worker_keeps_its_seat_while_its_nodes_proxy_holds_its_frames():
    hold_up_one_worker("abc", is_acknowledged=True)


@known("the node's other workers are heard on time, so the loss passes for this one's own cut")
def test_a_worker_keeps_its_seat_when_its_node_loses_only_its_packets():
    hold_up_one_worker("aaa", is_acknowledged=False)
