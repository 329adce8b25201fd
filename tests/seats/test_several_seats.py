"""With `seats_per_worker`, a worker takes so many seats of one round, and counts no more often."""

import sys
from collections import Counter

import pytest

from tallyhouse import Lead, Vote
from tallyhouse.errors import Invalid
from tallyhouse.model.explaining.explain import causes
from tallyhouse.model.outcome import Code
from tallyhouse.replica.demand import Demand
from tallyhouse.wire.frames import SEATS_PROTOCOL
from tallyhouse.wire.mesh import round_key
from tallyhouse.worker.core import WorkerCore
from tests.seats.bench import FAIL, Bench, counts

NEW = {"notes": True, "up_to": SEATS_PROTOCOL}


def shares(workers):
    return sorted(len(worker.tasks) for worker in workers)


def answer_all(*workers):
    for worker in workers:
        for task in worker.tasks:
            worker.answer(task)


def fail(worker, task):
    worker.core.finish(task, FAIL, worker._bench.now)


@pytest.mark.parametrize("nodes", ["aaaa", "abbb", "aabc"])
@pytest.mark.parametrize("each", [4, 16])
def test_seats_are_shared_evenly_and_each_has_its_own_seed(nodes, each):
    bench = Bench(fanout=16, seats_per_worker=each)
    workers = bench.hire(nodes, work_s=0.2, **NEW)
    bench.submit()
    assert bench.labels() == {"running": 16}
    assert shares(workers) == [4] * 4
    assert len({task.seed for worker in workers for task in worker.tasks}) == 16
    bench.run(0.5)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 16}]


def test_no_worker_has_a_second_seat_while_an_idle_one_has_none():
    bench = Bench(fanout=6, seats_per_worker=6)
    workers = bench.hire("aaaabbc", **NEW)
    bench.submit()
    assert shares(workers) == [0] + [1] * 6


def test_seats_past_the_places_are_unoffered_until_another_worker_comes():
    bench = Bench(fanout=8, seats_per_worker=3, floor=1.0)
    first = bench.hire("ab", work_s=0, **NEW)
    bench.submit()
    bench.run(1)
    assert bench.labels() == {"fresh": 6, "unoffered": 2}
    late = bench.hire("a", work_s=0, **NEW)
    bench.run(1)
    assert shares(first + late) == [2, 3, 3]
    assert [seal.status for seal in bench.seals] == ["complete"]


def test_a_short_round_says_how_many_seats_a_worker_takes():
    bench = Bench(fanout=8, seats_per_worker=3, deadline=1)
    bench.hire("a", work_s=0, **NEW)
    bench.submit()
    bench.run(1.5)
    [seal], spec = bench.seals, bench.shards[1].machine.jobs[1].spec
    assert counts(seal) == {"fresh": 3, "unoffered": 5}
    assert "only 1 live worker had handler 'h', and a worker takes at most 3 seats" in causes(seal, spec)[0]


def test_each_seat_takes_a_slot_and_the_rest_wait_in_the_base():
    bench = Bench(fanout=5, seats_per_worker=5)
    [worker] = bench.hire("a", slots=2, **NEW)
    bench.submit()
    assert bench.labels() == {"running": 2, "waiting": 3}
    worker.work_s = 0.1
    bench.run(1)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 5}]


def test_a_worker_of_an_earlier_release_takes_one_seat():
    bench = Bench(fanout=8, seats_per_worker=4, floor=0.5)
    workers = bench.hire("ab", work_s=0.2, notes=True, up_to=2) + bench.hire("a", work_s=0.2, **NEW)
    bench.submit()
    bench.run(1)
    assert [len(worker.tasks) for worker in workers] == [1, 1, 4]
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 6, "unoffered": 2}]


def test_a_backlog_waits_for_its_floor_of_seats():
    bench = Bench(fanout=8, seats_per_worker=4, floor=1.0)
    bench.hire("a", work_s=0, **NEW)
    bench.hire("b", work_s=0)
    bench.enqueue(3)
    bench.run(1)
    assert "its floor needs 8 seats, and the live workers with handler 'h' can take 5" in bench.blocked()
    bench.hire("c", work_s=0, **NEW)
    bench.run(1)
    assert [seal.fresh for seal in bench.seals] == [8] * 3


def test_a_held_driver_asks_for_more_workers_beside_those_of_an_earlier_release():
    bench = Bench(fanout=8, seats_per_worker=4)
    bench.hire("ab")
    bench.run(1)
    shard = bench.shards[1]
    demand = Demand(shard.leader, shard.machine, bench.surroundings, 0)
    demand.note_call(1, 0)
    assert "needs 4 seats, and the live workers with handler 'h' can take 2" in demand.explain(
        shard.machine.jobs[1], 0
    )
    assert [pool.seats for pool in demand.waiting(0)] == [8]


def test_an_input_waits_until_the_slots_for_all_its_seats_are_free():
    bench = Bench(fanout=6, seats_per_worker=3, deadline=1.5)
    bench.hire("a", work_s=1, slots=3, **NEW)
    bench.hire("b", work_s=1, slots=5, **NEW)
    bench.enqueue(4)
    bench.run(5)
    assert [seal.fresh for seal in bench.seals] == [6] * 4


@pytest.mark.parametrize(("nodes", "slots", "each"), [("a", 1, 8), ("a", 2, 8), ("ab", 1, 4), ("abc", 1, 3)])
def test_a_backlog_is_not_used_up_while_seats_take_turns(nodes, slots, each):
    bench = Bench(fanout=8, seats_per_worker=each, deadline=1.2 / (len(nodes) * slots))
    bench.hire(nodes, work_s=0.1, slots=slots, **NEW)
    bench.enqueue(6)
    bench.run(6 * 1.2 / (len(nodes) * slots))
    assert [seal.fresh for seal in bench.seals] == [8] * 6


@pytest.mark.parametrize("slots", [1, 2, 4])
def test_nor_are_slots_taken_for_free_between_two_waves(slots):
    waves = {"aggregate": Vote(), "wave": 2, "until": Lead(9)}
    bench = Bench(fanout=8, seats_per_worker=8, deadline=1.2 / min(slots, 2), **waves)
    bench.hire("a", work_s=0.1, value="yes", slots=slots, **NEW)
    bench.enqueue(6)
    bench.run(7)
    assert [seal.fresh for seal in bench.seals] == [8] * 6


def test_a_failure_costs_a_lone_worker_none_of_its_other_seats():
    bench = Bench(fanout=4, seats_per_worker=8)
    [worker] = bench.hire("a", slots=1, **NEW)
    bench.submit()
    fail(worker, worker.tasks[0])
    worker.work_s = 0
    bench.run(1)
    assert [task.seat for task in worker.tasks] == [0, 1, 2, 3]
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3, "failed": 1}]


@pytest.mark.parametrize("nodes", ["aa", "ab"])
@pytest.mark.parametrize("fails_again", [False, True])
def test_workers_that_have_each_failed_a_seat_take_each_others(nodes, fails_again):
    bench = Bench(fanout=4, seats_per_worker=8)
    workers = bench.hire(nodes, **NEW)
    bench.submit()
    for worker in workers:
        fail(worker, worker.tasks[0])
    bench.run(0.5)
    assert [worker.tasks[2].seat for worker in workers] == [worker.tasks[0].seat for worker in workers[::-1]]
    if fails_again:
        fail(workers[0], workers[0].tasks[2])
    answer_all(*workers)
    bench.run(1)
    assert shares(workers) == [3, 3]
    assert [(seal.fresh, seal.failed) for seal in bench.seals] == [(3, 1) if fails_again else (4, 0)]


@pytest.mark.parametrize("is_elected", [False, True])
@pytest.mark.parametrize("answered", [0, 2, 3])
def test_a_worker_that_moves_brings_the_count_of_its_seats(answered, is_elected):
    bench = Bench(fanout=5, seats_per_worker=3, floor=1.0)
    [mover] = bench.hire("a", **NEW)
    bench.submit()
    for task in mover.tasks[:answered]:
        mover.answer(task)
    bench.run(0.2)
    mover.hang_up()
    mover.connect("b")
    if is_elected:
        bench.elect()
    bench.run(4)
    assert len(mover.tasks) == 3
    assert Counter(bench.labels()) == +Counter(fresh=answered, running=3 - answered, unoffered=2)


def test_a_worker_that_moves_takes_the_rest_of_its_share():
    bench = Bench(fanout=5, seats_per_worker=4, floor=0.5)
    [mover] = bench.hire("a", slots=2, **NEW)
    bench.submit()
    mover.hang_up()
    mover.connect("b")
    mover.work_s = 0.3
    bench.run(6)
    assert len(mover.tasks) == 4
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 4, "unoffered": 1}]


@pytest.mark.usefixtures("forgetful_workers")
def test_a_seat_past_its_share_is_refused_if_nobody_stops_the_worker_from_running_it():
    bench = Bench(fanout=3, seats_per_worker=2, floor=1.0)
    [mover] = bench.hire("a", work_s=0, **NEW)
    bench.submit()
    bench.shards[1].leader._tending._returners.introduce = lambda *_: False
    mover.hang_up()
    mover.connect("b")
    bench.run(2)
    assert [task.outcome for task in mover.tasks] == [1, 1, Code.SECOND_SEAT]


def test_a_worker_declines_a_seat_past_its_share(monkeypatch):
    declined, decline = [], WorkerCore._decline
    monkeypatch.setattr(WorkerCore, "_decline", lambda *given: (declined.append(1), decline(*given)))
    bench = Bench(fanout=3, seats_per_worker=2, floor=1.0)
    [mover] = bench.hire("a", **NEW)
    bench.submit()
    mover.answer(mover.tasks[0])
    bench.run(0.1)
    bench.shards[1].leader._tending._returners.introduce = lambda *_: False
    mover.hang_up()
    mover.connect("b")
    bench.run(1)
    assert (len(mover.tasks), len(declined)) == (2, 1)


@pytest.mark.parametrize("leaves", ["drains", "dies"])
def test_all_the_seats_of_a_worker_that_leaves_go_to_another(leaves):
    bench = Bench(fanout=6, seats_per_worker=6, floor=1.0)
    leaver, stayer = bench.hire("ab", **NEW)
    bench.submit()
    if leaves == "drains":
        leaver.core.drain(bench.now)
        for task in leaver.tasks:
            leaver.core.release(task, Code.CANCELLED, bench.now)
    else:
        leaver.hang_up()
    stayer.work_s = 0
    bench.run(3)
    assert len(stayer.tasks) == 6
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 6}]


def test_a_seal_cancels_each_task_that_a_worker_still_has():
    bench = Bench(fanout=6, seats_per_worker=3, quorum=0.5, late="refuse")
    quick, slow = bench.hire("aa", **NEW)
    bench.submit()
    answer_all(quick)
    bench.run(0.5)
    assert [task.outcome for task in slow.tasks] == [Code.CANCELLED] * 3
    assert not (slow.core.tasks or slow.core.running or slow.core._seats)


@pytest.mark.parametrize("nodes", ["aa", "ab"])
def test_a_panel_keeps_the_places_of_a_worker_with_two_tags_for_the_tag_that_needs_them(nodes):
    bench = Bench(fanout=0, panel={"x": 3, "y": 3}, seats_per_worker=3)
    [both], [one] = bench.hire(nodes[0], tags=["x", "y"], **NEW), bench.hire(nodes[1], tags=["x"], **NEW)
    bench.submit()
    bench.run(0.5)
    assert [sorted(task.seat for task in each.tasks) for each in (one, both)] == [[0, 1, 2], [3, 4, 5]]


def test_a_new_leader_keeps_the_limit():
    bench = Bench(fanout=5, seats_per_worker=2, floor=1.0)
    workers = bench.hire("ab", **NEW)
    bench.submit()
    workers[0].answer()
    bench.run(0.1)
    bench.elect()
    answer_all(*workers)
    bench.run(4)
    assert bench.labels() == {"fresh": 4, "unoffered": 1}
    assert bench.shards[1].machine.open[round_key(1, 1)].spec.seats_per_worker == 2


@pytest.mark.parametrize("each", [0, -1, 1025])
def test_the_setting_has_a_range(each):
    with pytest.raises(Invalid, match="seats_per_worker must be from 1 to 1,024"):
        Bench(seats_per_worker=each)


def test_a_gateways_step_does_not_grow_with_the_seats_that_a_round_has_had():
    def most_calls_and_lines(fanout):
        bench, events = Bench(fanout=fanout, seats_per_worker=1024, deadline=60), [0]
        bench.hire("aaaa", work_s=0, slots=8, **NEW)
        bench.submit()
        node, step = bench.nodes["a"], bench.nodes["a"].step

        def trace(*_):
            events[-1] += 1
            return trace

        def counted(now):
            events.append(0)
            tracer = sys.gettrace()
            sys.settrace(trace)
            step(now)
            sys.settrace(tracer)

        node.step = counted
        while not bench.seals:
            bench.run(0.1)
        assert [counts(seal) for seal in bench.seals] == [{"fresh": fanout}]
        return max(events)

    assert most_calls_and_lines(4000) < 2 * most_calls_and_lines(800)
