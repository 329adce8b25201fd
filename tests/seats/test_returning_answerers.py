"""A worker that has its receipt, and moves to where that round's seats wait, does not run the task again."""

from tests.seats.bench import Bench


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
