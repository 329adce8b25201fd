"""A worker counts once in a round, so one that has answered and moved is no use to its other seats."""

import pytest

from tallyhouse.model.outcome import Code
from tests.seats.bench import FAIL, Bench, counts


def answered_and_moved():
    """Three seats, all needed. Two workers have answered, and one of them has gone to gateway c."""
    bench = Bench(floor=1.0)
    mover, _ = bench.hire("ab", work_s=0)
    bench.submit()
    mover.hang_up()
    mover.connect("c")
    return bench, mover


@pytest.mark.usefixtures("forgetful_workers")
def test_a_second_seat_that_is_refused_stays_owed_by_the_other_worker_that_holds_it():
    bench = Bench(fanout=2, floor=1.0, patience=0.2)
    [mover], [sleeper] = bench.hire("a"), bench.hire("b")
    bench.submit()
    sleeper.freeze()
    bench.nodes["c"].lag()
    mover.answer()
    bench.run(0.05)
    bench.nodes["c"].recover()
    mover.hang_up()
    mover.connect("c")
    bench.run(0.05)
    ticket = mover.tasks[0].ticket
    leader = bench.shards[1].leader
    leader._tending._returners.introduce = lambda *_: False  # as if it moved just after the seat was dealt
    bench.run(1.5)
    assert [task.ticket != ticket for task in mover.tasks] == [False, True]
    sleeper.frozen = False
    bench.run(0.1)
    mover.answer()
    bench.run(1)
    assert bench.labels() == {"fresh": 1, "running": 1}


def test_a_worker_that_has_answered_and_moved_is_not_offered_a_second_seat():
    bench, mover = answered_and_moved()
    bench.run(1)
    assert (len(mover.tasks), bench.labels()) == (1, {"fresh": 2, "unoffered": 1})


def test_a_worker_that_has_answered_and_moved_is_never_what_a_seat_waits_for():
    bench, _ = answered_and_moved()
    for _ in range(200):
        bench.run(0.005)
        assert "waiting" not in bench.labels()


def test_a_worker_that_brings_a_result_is_not_given_a_seat_that_waits_at_its_new_gateway(capsys):
    bench = Bench(input=0, every=5, fanout=2, floor=1.0, deadline=60)
    [mover], _ = bench.hire("a"), bench.hire("b", slots=1)
    bench.run(8)
    number = mover.tasks[-1].round
    assert bench.labels(number) == {"running": 1, "waiting": 1}
    mover.hang_up()
    mover.answer()
    mover.connect("b")
    bench.run(1)
    assert "handed_back" not in capsys.readouterr().out
    assert bench.labels(number) == {"fresh": 1, "waiting": 1}


def test_a_seat_is_waiting_again_when_a_worker_that_had_answered_makes_way_for_one_that_has_not():
    bench = Bench(floor=1.0, fanout=2)
    [mover] = bench.hire("a", work_s=0)
    bench.submit()
    mover.hang_up()
    mover.connect("b")
    bench.run(1)
    mover.hang_up()
    bench.run(1)
    bench.hire("b", work_s=0)
    bench.run(0.1)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 2}]


@pytest.mark.parametrize("is_forgotten", [False, True])
@pytest.mark.usefixtures("forgetful_workers")
def test_a_second_seat_that_is_refused_at_another_gateway_than_offered_it_is_not_unoffered(is_forgotten):
    bench = Bench(fanout=2, floor=1.0, deadline=10)
    [mover] = bench.hire("a", work_s=0)
    bench.submit()
    bench.shards[1].leader._tending._returners.introduce = lambda *_: False  # as if it moved just too late
    mover.work_s = None
    for node in "bc":
        mover.hang_up()
        mover.connect(node)
        bench.run(0.1)
    assert len(mover.tasks) == 2
    mover.answer()
    bench.run(2)
    assert bench.labels() == {"fresh": 1, "silent": 1}
    if is_forgotten:  # by the gateway that handed it back, and by the leader that heard of that
        bench.nodes["c"].kill()
        bench.elect()
        bench.run(4)
        assert bench.labels() == {"fresh": 1, "silent": 1}
    bench.hire("a", work_s=0)
    bench.run(0.2)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 2}]


def moved_with_a_seat_of_one_attempt():
    """The only worker holds one of two seats. Its next gateway offers it the other, not knowing that."""
    bench = Bench(fanout=2, floor=1.0, attempts=1)
    [mover] = bench.hire("a")
    bench.submit()
    bench.shards[1].leader._tending._returners.introduce = lambda *_: False  # as if it moved just too late
    bench.nodes["b"].gateway.session(1).assignments.adopt = lambda *_: None
    return bench, mover


@pytest.mark.parametrize("has_election", [False, True])
def test_a_seat_that_is_declined_unstarted_keeps_its_only_attempt(has_election, capsys):
    bench, mover = moved_with_a_seat_of_one_attempt()
    mover.hang_up()
    mover.connect("b")
    bench.run(0.2)
    assert len(mover.tasks) == 1 and "handed_back [1]" in capsys.readouterr().out
    mover.answer()
    if has_election:
        bench.elect()
    bench.run(1)
    [second] = bench.hire("c")
    bench.run(0.5)
    assert [task.seat for task in second.tasks] == [1]
    second.freeze()
    [third] = bench.hire("c", work_s=0)
    bench.run(11)
    assert (third.tasks, [counts(seal) for seal in bench.seals]) == ([], [{"fresh": 1, "silent": 1}])


def test_a_seat_of_one_attempt_that_is_given_up_after_it_started_is_never_run_again():
    bench = Bench(fanout=1, floor=1.0, attempts=1)
    [first] = bench.hire("a")
    bench.submit()
    first.core.release(first.tasks[0], Code.CANCELLED, bench.now)
    [second] = bench.hire("b", work_s=0)
    bench.run(11)
    assert (second.tasks, [seal.fresh for seal in bench.seals]) == ([], [0])


def test_a_worker_is_not_given_its_own_failed_seat_again():
    """With a short deadline, its new gateway does not wait to hear that it has had a seat."""
    bench = Bench(fanout=1, deadline=2, version="*")
    bench.job(2, fanout=1)
    [busy] = bench.hire("c", slots=1)
    bench.submit(job=2)
    [mover] = bench.hire("a", work_s=0, value=FAIL)
    bench.submit()
    mover.value = 1
    bench.nodes["c"].lag()
    mover.hang_up()
    mover.connect("c")
    bench.run(0.1)
    bench.nodes["c"].recover()
    bench.run(0.3)
    assert [task.outcome for task in mover.tasks] == [Code.HANDLER_ERROR]
    busy.work_s = 0
    bench.run(0.3)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 1}] * 2
