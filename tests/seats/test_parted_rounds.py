"""Rounds that leave a bundle while its seats wait."""

import gc

from tallyhouse.gateway.seating.assignment import Assignment
from tallyhouse.gateway.seating.assignments import SeatAssignments
from tests.seats.test_bundles import answer, seats_at, with_rounds


def test_a_round_that_leaves_a_waiting_bundle_still_gets_its_workers(monkeypatch):
    fill, parted = SeatAssignments.fill, []

    def fill_and_part(assignments, order, zero):
        filled = fill(assignments, order, zero)
        if order.alike:  # as news of that round alone does
            parted.append(assignments.apart(order.alike[0][0]))
        return filled

    monkeypatch.setattr(SeatAssignments, "fill", fill_and_part)
    _, workers = with_rounds(20)
    assert parted and [len(worker.tasks) for worker in workers] == [20] * 3


def test_a_gateway_keeps_nothing_of_bundles_that_have_sealed():
    bench, workers = with_rounds(100)
    answer(bench, workers)
    bench.run(2)
    gc.collect()
    register = seats_at(bench, "a")._register
    kept = [each for each in gc.get_objects() if isinstance(each, Assignment) and each.register is register]
    assert len(bench.seals) == 100 and not kept and not register.parted
