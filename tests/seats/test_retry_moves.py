"""A worker that asks to retry keeps its seat until another has it."""

import pytest

from tallyhouse.model.outcome import Code
from tests.seats.bench import ABSTAIN, FAIL, Bench, counts
from tests.seats.test_limited_workers import limit


def refuse(bench, *workers):
    for worker in workers:
        worker.core.wake(worker.tasks[-1])
        worker.core.rest(worker.tasks[-1], b"429", bench.now)
    bench.run(0.1)


def sealed(bench):
    return [counts(seal) for seal in bench.seals if seal.job_id == 1]


def with_a_busy_spare(node="b", **spec):
    bench = Bench(**{"fanout": 1, "deadline": 30} | spec)
    bench.job(2, fanout=1, deadline=100, attempts=1)
    [spare] = bench.hire(node, slots=1, tags=["x", "y"])
    bench.submit(job=2)
    return bench, spare


@pytest.mark.parametrize("then", ["nothing", "drain", "death", "election"])
@pytest.mark.parametrize("node", "ab")
def test_no_seat_is_taken_for_a_worker_that_stays_busy(node, then):
    bench, spare = with_a_busy_spare(node)
    [judge] = bench.hire("a")
    bench.submit()
    refuse(bench, judge), refuse(bench, judge)
    faults = {"drain": lambda: spare.core.drain(bench.now), "death": spare.freeze, "election": bench.elect}
    faults.get(then, list)()
    bench.run(5)
    judge.answer()
    bench.run(0.2)
    assert (len(judge.tasks), sealed(bench)) == (1, [{"fresh": 1}])


def test_one_spare_with_every_tag_takes_one_seat_and_the_other_stays():
    bench, spare = with_a_busy_spare(fanout=2, panel={"x": 1, "y": 1})
    judges = bench.hire("a", tags=["x"]) + bench.hire("c", tags=["y"])
    bench.submit()
    refuse(bench, *judges), refuse(bench, *judges)
    spare.work_s = 0
    bench.run(2)
    for judge in judges:
        judge.answer()
    bench.run(0.2)
    assert sealed(bench) == [{"fresh": 2}]


@pytest.mark.parametrize("patience", [0.2, 3])
@pytest.mark.parametrize("node", "ab")
def test_no_seat_is_lost_to_a_worker_that_has_just_died(node, patience):
    bench = Bench(fanout=4, floor=0.25, deadline=30, patience=patience)
    [judge], _ = bench.hire("a"), bench.hire("abc", work_s=0)
    bench.submit()
    [spare] = bench.hire(node)
    spare.freeze()
    refuse(bench, judge), refuse(bench, judge)
    judge.work_s = 0
    bench.run(5)
    assert sealed(bench) == [{"fresh": 4}]


def test_a_worker_that_comes_free_later_does_not_repeat_a_call_that_may_be_going_well():
    bench, spare = with_a_busy_spare()
    [judge] = bench.hire("a")
    bench.submit()
    refuse(bench, judge), refuse(bench, judge)
    bench.run(0.3)
    spare.answer()
    bench.run(1)
    assert (len(spare.tasks), bench.labels()) == (1, {"running": 1})


@pytest.mark.parametrize("value", [FAIL, ABSTAIN, None])
def test_a_call_that_is_going_well_is_not_cut_off_for_a_worker_that_comes_free(value):
    bench, spare = with_a_busy_spare()
    [judge] = bench.hire("a")
    bench.submit(key="k")
    for _ in range(5):
        refuse(bench, judge)
    bench.run(5)
    spare.answer()
    bench.run(1)
    if value:
        spare.value = value
        spare.answer()
    bench.run(1)
    judge.answer()
    bench.run(0.2)
    assert (len(spare.tasks), spare.core.tasks, sealed(bench)) == (2, {}, [{"fresh": 1}])


def test_a_seat_that_its_first_worker_answers_no_longer_waits_for_a_second():
    bench, spare = with_a_busy_spare(fanout=2)
    judge, _ = bench.hire("ac")
    bench.submit()
    refuse(bench, judge), refuse(bench, judge)
    judge.answer()
    bench.run(0.1)
    spare.answer()
    bench.run(1)
    assert len(spare.tasks) == 1


@pytest.mark.parametrize("has_election", [False, True])
@pytest.mark.parametrize("fate", ["failure", "death"])
@pytest.mark.parametrize("node", "ab")
def test_the_first_worker_has_its_seat_back_if_the_next_lets_it_down(node, fate, has_election):
    bench = Bench(fanout=1, deadline=30)
    [judge] = bench.hire("a")
    bench.submit()
    [spare] = bench.hire(node, value=FAIL)
    refuse(bench, judge), refuse(bench, judge)
    bench.run(0.7)
    assert judge.tasks[0].outcome == Code.CANCELLED
    if has_election:
        bench.elect()
    judge.work_s = 0
    spare.answer() if fate == "failure" else spare.hang_up()
    bench.run(5)
    assert sealed(bench) == [{"fresh": 1}]


def test_a_seat_still_moves_to_a_worker_that_is_never_idle():
    bench = Bench(fanout=1, deadline=30)
    bench.job(2, fanout=1, deadline=100, needs=["x"])
    bench.hire("b", slots=1, work_s=2, tags=["x"])
    bench.submit(20, job=2)
    limit(bench, *bench.hire("a"))
    bench.submit()
    bench.run(8)
    assert sealed(bench) == [{"fresh": 1}]


def test_both_workers_failures_use_attempts():
    bench = Bench(fanout=1, deadline=30, attempts=2)
    [judge] = bench.hire("a", value=FAIL)
    bench.submit()
    others = bench.hire("bbb", value=FAIL, work_s=1)
    refuse(bench, judge)
    bench.nodes["b"].lag()  # so that the judge is not recalled
    refuse(bench, judge)
    judge.answer()
    bench.run(0.05)
    bench.nodes["b"].recover()
    bench.run(5)
    assert (sum(len(each.tasks) for each in others), sealed(bench)) == (1, [{"failed": 1}])
