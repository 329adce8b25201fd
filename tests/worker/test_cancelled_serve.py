"""A gateway drops the results of a worker that has gone, so a cancelled `serve` waits for their outcomes."""

from concurrent.futures import ThreadPoolExecutor

from tallyhouse.wire import worker as wire
from tests.worker.hosts import serving
from tests.worker.scripted import outcomes, tasks
from tests.worker.test_worker import worker_of


def test_it_stays_until_the_results_in_hand_are_answered(gateway):
    def answer_a_while_after_the_cancel():
        drains = (frame for frame in iter(gateway.frame, None) if frame[0] == wire.DRAIN)
        for _ in range(4):
            next(drains)
        gateway.send(outcomes(1, 1))

    worker, told = worker_of(gateway, lambda task: 1, grace=30), []
    worker.on_outcome(told.append)
    with ThreadPoolExecutor() as pool, serving(worker):
        gateway.accept()
        gateway.send(tasks(1, remaining_ms=60_000))
        gateway.row()
        pool.submit(answer_a_while_after_the_cancel)
    assert [each.state for each in told] == ["counted"]
