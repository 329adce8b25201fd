"""A worker declines a second seat of a round that has given it a receipt."""

import pytest

from tallyhouse.wire.worker import Offer
from tallyhouse.worker.receipts import Receipts
from tallyhouse.worker.task import Task
from tests.seats.bench import Bench
from tests.seats.test_returning_answerers import tasks_of_a_mover


def test_it_does_not_run_a_round_again_that_is_too_nearly_due_to_wait_for_news_of_its_move():
    assert tasks_of_a_mover(deadline=2) == 1


def move_after(seconds, **spec):
    """One worker answers job 2, and moves to where its other seat waits for a busy one."""
    bench = Bench(fanout=1, deadline=600)
    [busy] = bench.hire("b", slots=1)
    bench.submit()
    [mover] = bench.hire("a", work_s=0)
    bench.job(2, input=0, every=60, fanout=2, floor=1.0, **spec)
    bench.run(seconds)
    mover.hang_up()
    mover.connect("b")
    return bench, mover, busy


@pytest.mark.parametrize("attempts", [1, 3])
@pytest.mark.parametrize(("deadline", "after_s", "lags"), [(2, 0.8, False), (12, 10.8, False), (60, 3, True)])
def test_the_seat_that_it_declines_goes_to_another_worker(attempts, deadline, after_s, lags):
    bench, mover, busy = move_after(after_s, deadline=deadline, attempts=attempts)
    bench.nodes["b"].lagging = lags
    bench.run(0.35)
    bench.nodes["b"].recover()
    busy.work_s = 0
    bench.run(0.6)
    assert len(mover.tasks) == 1
    assert [seal.fresh for seal in bench.seals if seal.job_id == 2] == [2]


def test_it_runs_a_round_that_a_forced_recovery_may_have_lost():
    def due_at(deadline):
        return Task(bytes(22), Offer("j", "h", None, b"", 0, deadline * 1000, 0, 0, 0), 0.0)

    receipts = Receipts()
    receipts.add(due_at(60), now=1)
    assert not receipts.count(due_at(60), now=2)
    receipts.moved_at = 2
    assert receipts.count(due_at(60), now=2)
    assert not receipts.count(due_at(62), now=2)
    receipts.moved_at = 12
    assert not receipts.count(due_at(60), now=12)


def test_it_runs_another_input_that_a_quick_restore_gave_the_same_number_and_deadline():
    lost, new = (
        Task(bytes(22), Offer("j", "h", None, data, 0, 60_000, 0, 0, 0), 0.0) for data in (b"1", b"2")
    )
    receipts = Receipts()
    receipts.add(lost, now=1)
    receipts.moved_at = 2
    assert (receipts.count(lost, now=2), receipts.count(new, now=2)) == (1, 0)
