"""The cluster's own trouble costs a panel no seat, however its workers' tags overlap."""

from random import Random

import pytest

from tests.seats.bench import FAIL
from tests.seats.test_panels import fresh_by_tag, panel_bench
from tests.seats.test_roll_call import outcome

FAULTS = "lag", "election", "kill", "kill the leader", "freeze", "move"


def troubled(fault, seed):
    """Returns the outcomes of a backlog for just enough workers, and those that it should have."""
    rng = Random(seed)
    panel = {tag: rng.randint(1, 3) for tag in "wxyz"[: rng.randint(2, 4)]}
    bench = panel_bench(panel, deadline=20, **rng.choice([{}, {}, {"rate": 30}]))
    seats = [tag for tag, count in panel.items() for _ in range(count)]
    slots = rng.choice([1, 2, 16])
    for tag in rng.sample(seats, len(seats)):
        tags = sorted({tag, *rng.sample(list(panel), rng.randint(0, 2))})
        bench.hire(rng.choice("abc"), work_s=rng.uniform(0, 0.3), tags=tags, slots=slots)
    node = rng.choice(bench.workers).node
    movers = [worker for worker in bench.workers if worker.node is node]
    bench.submit(early := rng.randint(0, 3))
    if fault in ("lag", "election"):
        node.lag()
    elif fault == "freeze":
        node.freeze()
    elif fault == "move":
        for worker in movers:
            worker.hang_up()
    else:
        node.kill()
    if fault in ("election", "kill the leader"):
        bench.elect()
    for _ in range(4):
        bench.submit()
    if fault in ("lag", "election"):
        node.recover()
    else:
        for worker in movers:
            worker.connect(rng.choice(sorted(set("abc") - {node.name})))
            bench.run(rng.uniform(0, 0.1))
    while len(bench.seals) < early + 4 and bench.now < 150:
        bench.run(0.1)
    return outcome(bench), [("complete", {"fresh": len(seats)})] * (early + 4)


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("fault", FAULTS)
def test_workers_that_could_just_fill_a_panel_fill_it_through_a_fault(fault, seed):
    found, expected = troubled(fault, seed)
    assert found == expected


@pytest.mark.parametrize("own", "xy")
def test_the_workers_of_a_gateway_whose_input_window_is_full_are_matched_too(own):
    bench = panel_bench({"x": 2, "y": 2})
    bench.job(2, fanout=1, needs=("bulk",))
    bench.hire("a", work_s=0, tags=["bulk"], slots=8)
    bench.hire("aa", work_s=0, tags=[own])
    bench.hire("bb", work_s=0, tags=["x", "y"])
    bench.run(0.5)
    for job in 3, 4, 5:
        bench.job(job, fanout=1, needs=("bulk",), every=20, input=bytes(900_000))
    bench.job(6, fanout=0, panel={"x": 2, "y": 2}, every=20, input=bytes(5000))
    bench.run(1)
    assert [fresh_by_tag(seal) for seal in bench.seals if seal.panel] == [{"x": 2, "y": 2}]


def test_a_worker_that_moves_to_where_another_tags_seat_waits_is_kept_for_its_own():
    bench = panel_bench({"x": 1, "y": 1})
    bench.job(2, fanout=2)
    (narrow,), (wide,) = bench.hire("a", tags=["x"], slots=1), bench.hire("b", tags=["x", "y"], slots=1)
    bench.submit(job=2)
    bench.job(3, fanout=0, panel={"x": 1, "y": 1}, every=20, input=0)
    bench.run(0.5)
    assert bench.labels(job=3) == {"waiting": 2}
    bench.nodes["b"].freeze()
    wide.work_s = 0
    wide.connect("a")
    bench.run(0.5)
    narrow.work_s = 0
    bench.run(6)
    assert [fresh_by_tag(seal) for seal in bench.seals if seal.panel] == [{"x": 1, "y": 1}]


@pytest.mark.parametrize("own", "xy")
@pytest.mark.parametrize("nodes", ["ab", "ba"])
def test_further_attempts_are_matched_too(own, nodes):
    bench = panel_bench({"x": 1, "y": 1})
    failing = [bench.hire("c", value=FAIL, tags=[tag], slots=8)[0] for tag in "xy"]
    bench.submit(8)
    bench.hire(nodes[0], work_s=0, tags=[own], slots=8)
    bench.hire(nodes[1], work_s=0, tags=["x", "y"], slots=8)
    for worker in failing:
        worker.work_s = 0
    bench.run(3)
    assert outcome(bench) == [("complete", {"fresh": 2})] * 8


@pytest.mark.parametrize("deadline", [2, 10])
@pytest.mark.parametrize("with_its_node", [False, True])
def test_a_dead_worker_leaves_the_living_time_to_fill_the_floors(deadline, with_its_node):
    bench = panel_bench({"x": 2, "y": 2}, floor=0.5, quorum=0.75, deadline=deadline)
    bench.hire("abb", work_s=0.7 * deadline, tags=["x", "y"])
    (dead,) = bench.hire("c", tags=["x"])
    (bench.nodes["c"].kill if with_its_node else dead.freeze)()
    bench.run(0.6)
    bench.submit()
    bench.run(deadline + 3)
    assert [(seal.status, seal.fresh) for seal in bench.seals] == [("complete", 3)]


def test_a_matched_seat_leaves_a_busy_worker_for_an_idle_one_that_no_other_tag_needs():
    bench = panel_bench({"x": 1, "y": 1})
    bench.job(2, fanout=2)
    bench.hire("a", tags=["x"], slots=1)
    bench.hire("b", tags=["x", "y"], slots=1)
    bench.submit(job=2)
    bench.job(3, fanout=0, panel={"x": 1, "y": 1}, every=20, input=0)
    bench.run(0.5)
    assert bench.labels(job=3) == {"waiting": 2}
    bench.hire("c", work_s=0, tags=["x"])
    bench.run(0.5)
    assert bench.labels(job=3) == {"fresh": 1, "waiting": 1}


def test_a_guess_that_a_lost_node_forces_never_makes_a_round_complete_without_a_live_worker():
    found = []
    for tag in "xy":
        bench = panel_bench({"x": 2, "y": 2}, floor=0.5, deadline=6)
        bench.hire("aab", work_s=0.1, tags=["x", "y"])
        (stranded,) = bench.hire("c", work_s=0.1, tags=[tag])
        bench.nodes["c"].kill()
        bench.job(2, fanout=0, panel={"x": 2, "y": 2}, floor=0.5, deadline=6, every=20, input=0)
        bench.run(2.5)
        stranded.connect("a")
        bench.run(5)
        found += outcome(bench)
    assert sorted(found, key=str) == [("complete", {"fresh": 4}), ("partial", {"fresh": 3, "unknown": 1})]
