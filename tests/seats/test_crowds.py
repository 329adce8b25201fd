"""A seat's label does not depend on which leader or gateway speaks for it.

In a crowd, two rounds of ten seats start in turn on fifteen workers of one slot, so five seats must wait.
"""

import pytest

from tallyhouse.timers import LONGEST_GRACE_S
from tests.seats.bench import Bench, counts
from tests.seats.test_inventories import OlderCore

failovers = pytest.mark.parametrize("failovers", [0, 1, 2])


def lose_leaders(bench, count):
    for _ in range(count):
        bench.elect()
        bench.run(0.7)


def finish(bench, workers):
    for worker in workers:
        worker.answer()
    bench.run(0.5)


class Crowd:
    """`ten` have the seats of job 2's round, and `five` have half of those of job 3's."""

    def __init__(self, quorum=1.0):
        bench = self.bench = Bench()
        workers = bench.hire("abc" * 5, slots=1)
        bench.run(0.5)
        periodic = {"fanout": 10, "floor": 0.3, "every": 600, "deadline": 60, "input": "q"}
        bench.job(2, **periodic)
        bench.run(0.5)
        self.ten, self.five = [w for w in workers if w.tasks], [w for w in workers if not w.tasks]
        bench.job(3, quorum=quorum, **periodic)
        bench.run(0.5)
        assert bench.labels(job=3) == {"running": 5, "waiting": 5}

    def lose_newcomers(self, acknowledging):
        """Five more workers take the waiting seats at one gateway, and die."""
        newcomers = self.bench.hire("aaaaa", slots=1, wrap_core=None if acknowledging else OlderCore)
        self.bench.run(1)
        assert all(worker.tasks for worker in newcomers)
        for worker in newcomers:
            worker.hang_up()
        self.bench.run(0.7)

    def seals(self, wait_s=LONGEST_GRACE_S + 1):
        """Job 3's, once the five have answered."""
        finish(self.bench, self.five)
        self.bench.run(wait_s)
        return [counts(seal) for seal in self.bench.seals if seal.job_id == 3]


@failovers
def test_seats_that_found_no_worker_stay_in_the_base(failovers):
    crowd = Crowd(quorum=0.5)
    lose_leaders(crowd.bench, failovers)
    crowd.bench.run(LONGEST_GRACE_S * bool(failovers))  # until which a new leader may call them unknown
    assert crowd.seals(wait_s=0) == [{"fresh": 5, "waiting": 5}]


@failovers
def test_seats_that_found_no_free_worker_keep_their_round_open(failovers):
    crowd = Crowd()
    lose_leaders(crowd.bench, failovers)
    assert crowd.seals() == []
    assert crowd.bench.labels(job=3) == {"fresh": 5, "waiting": 5}


@failovers
def test_seats_that_found_no_worker_go_to_workers_that_come_free(failovers):
    crowd = Crowd()
    lose_leaders(crowd.bench, failovers)
    finish(crowd.bench, crowd.ten)
    crowd.bench.run(LONGEST_GRACE_S)
    finish(crowd.bench, [worker for worker in crowd.ten if len(worker.tasks) == 2])
    assert crowd.seals(wait_s=0) == [{"fresh": 10}]


@failovers
def test_seats_that_were_filled_through_another_gateway_and_then_lost_stay_silent(failovers):
    crowd = Crowd()
    crowd.lose_newcomers(acknowledging=True)
    lose_leaders(crowd.bench, failovers)
    assert crowd.seals() == [{"fresh": 5, "silent": 5}]


@failovers
def test_seats_whose_tasks_were_never_acknowledged_go_to_other_workers(failovers):
    crowd = Crowd()
    crowd.lose_newcomers(acknowledging=False)
    lose_leaders(crowd.bench, failovers)
    finish(crowd.bench, crowd.ten[:5])
    crowd.bench.run(LONGEST_GRACE_S)
    assert [len(worker.tasks) for worker in crowd.ten[:5]] == [2] * 5
    finish(crowd.bench, crowd.ten[:5])
    assert crowd.seals(wait_s=0) == [{"fresh": 10}]
