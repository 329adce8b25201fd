"""A worker that has its receipt, and moves to where that round's seats wait, does not run the task again."""

import pytest

from tallyhouse.rounds.leading.seating import offers
from tallyhouse.wire.mesh import round_key
from tests.seats.bench import FAIL, Bench


def tasks_of_a_mover(deadline):
    """How many it is given in a round that it has answered, and whose other seat waits at its new gateway."""
    bench = Bench(fanout=1, deadline=600)
    bench.hire("b", slots=1)
    bench.submit()
    [mover] = bench.hire("a", work_s=0)
    bench.job(2, input=0, every=60, fanout=2, floor=1.0, deadline=deadline)
    bench.run(0.8)
    assert bench.labels(job=2) == {"fresh": 1, "waiting": 1} and not mover.core.tasks
    mover.hang_up()
    mover.connect("b")
    bench.run(0.5)
    return len(mover.tasks)


def test_a_worker_that_has_its_receipt_is_not_given_a_seat_that_waits_at_its_new_gateway():
    bench = Bench(input=0, every=5, fanout=2, floor=1.0, deadline=60)
    [mover], _ = bench.hire("a"), bench.hire("b", slots=1)
    bench.run(8)
    number = mover.tasks[-1].round
    mover.answer()
    bench.run(0.3)
    assert bench.labels(number) == {"fresh": 1, "waiting": 1}
    mover.hang_up()
    mover.connect("b")
    bench.run(0.5)
    seats = sum(task.round == number for task in mover.tasks)
    assert seats == 1


def test_nor_is_it_if_that_seat_waits_for_another_jobs_task():
    assert tasks_of_a_mover(deadline=60) == 1


def test_a_worker_that_has_not_answered_takes_such_a_seat_promptly():
    for deadline, within_s in (60, 0.35), (2, 0.05):
        bench = Bench(fanout=1, deadline=600)
        [mover], _ = bench.hire("a", slots=1), bench.hire("b", slots=1)
        bench.submit(2)
        bench.job(2, input=0, every=60, fanout=2, deadline=deadline)
        bench.run(0.8)
        mover.hang_up()
        mover.answer()
        mover.connect("b")
        bench.run(within_s)
        assert len(mover.tasks) == 2


@pytest.mark.parametrize(("spare", "is_told"), [(10, True), (220, False)])
def test_a_wide_round_with_workers_to_spare_looks_returners_up_only_when_it_deals(
    monkeypatch, spare, is_told
):
    monkeypatch.setattr(offers, "WIDE_SEATS", 70)
    bench = Bench(fanout=70, deadline=60)
    workers = bench.hire("a" * 70)
    bench.submit()
    bench.run(0.5)
    bench.hire("b" * spare)
    mover, failing = workers[:2]
    mover.answer()
    bench.run(0.1)
    mover.hang_up()
    mover.connect("c")
    bench.run(0.1)
    leader, key = bench.shards[1].leader, round_key(1, 1)
    open_round, serial = leader.rounds[key], leader.rounds[key].returners_seen
    open_round.seats.deal(leader.sessions[0, "b"].number, 1 << failing.tasks[-1].seat)  # it is on its way
    failing.hang_up()
    bench.run(0.1)
    leader.rounds.touch([key])
    bench.run(0.05)
    assert (open_round.returners_seen > serial) == is_told
    workers[2].value = FAIL
    workers[2].answer()
    bench.run(0.1)
    assert open_round.returners_seen > serial
