"""A worker with no seat is awaited as one with a seat is, and no longer than it is missing."""

import pytest

from tallyhouse.gateway.seating import supply
from tests.seats.bench import FAIL, Bench, counts

WHOLE, THIN = {"fresh": 3, "unoffered": 1}, {"fresh": 2, "unoffered": 2}


def fleet(**spec):
    """With a seat too many, so that a round seals only once it has stopped hoping for workers."""
    bench = Bench(**{"fanout": 4, "floor": 0.25, "deadline": 60, "patience": 8} | spec)
    [worker], _ = bench.hire("a", work_s=0), bench.hire("bc", work_s=0)
    bench.run(2.1)
    return bench, worker


def outcome(bench):
    return [counts(seal) for seal in bench.seals]


def lose_its_node(bench, _):
    bench.nodes["a"].kill()


def lose_its_node_once_it_is_silent(bench, _):
    bench.run(1.5)
    bench.nodes["a"].kill()


def lose_its_node_with_the_leader(bench, _):
    bench.nodes["a"].kill()
    bench.elect()


def restart_its_node_and_then_elect(bench, _):
    bench.nodes["a"].kill()
    bench.restart("a")
    bench.run(2.1)
    bench.elect()


def send_it_away(bench, worker):
    bench.nodes["a"].gateway.connections.move(worker.connection, [], bench.now)
    worker.hang_up()


FAULTS = [
    lose_its_node,
    lose_its_node_once_it_is_silent,
    lose_its_node_with_the_leader,
    restart_its_node_and_then_elect,
    send_it_away,
]


@pytest.mark.parametrize("named", [supply.NAMED_WORKERS, 0])
@pytest.mark.parametrize("fault", FAULTS)
def test_a_seat_awaits_a_paused_worker_that_has_lost_its_gateway(monkeypatch, fault, named):
    monkeypatch.setattr(supply, "NAMED_WORKERS", named)
    bench, paused = fleet()
    paused.freeze()
    fault(bench, paused)
    bench.submit()
    bench.run(5)
    paused.frozen = False
    paused.connect("b")
    bench.run(3.5)
    assert outcome(bench) == [WHOLE]


@pytest.mark.parametrize("fault", FAULTS)
def test_one_that_never_comes_back_is_awaited_only_for_the_patience(fault):
    bench, dead = fleet()
    dead.freeze()
    fault(bench, dead)
    bench.submit()
    bench.run(8.5)
    assert outcome(bench) == [THIN]


@pytest.mark.parametrize("elects", [False, True])
@pytest.mark.parametrize(
    "fault", [lose_its_node, lose_its_node_with_the_leader, restart_its_node_and_then_elect, send_it_away]
)
def test_nobody_is_awaited_past_a_grace_once_all_are_back(fault, elects):
    bench, worker = fleet(patience=30)
    fault(bench, worker)
    worker.connect("b")
    if elects:
        bench.run(2.5)
        bench.elect()
    bench.submit()
    bench.run(3.5)
    assert outcome(bench) == [WHOLE]


def test_a_worker_that_moved_and_then_drained_is_not_awaited_by_its_first_gateway():
    bench, worker = fleet(patience=30)
    send_it_away(bench, worker)
    worker.connect("b")
    bench.run(0.5)
    worker.core.drain(bench.now)
    bench.run(0.1)
    worker.hang_up()
    bench.submit()
    bench.run(3)
    assert outcome(bench) == [THIN]


def test_a_seat_awaits_a_worker_that_was_hung_up_on_for_its_long_silence():
    bench, paused = fleet(patience=30)
    paused.freeze()
    bench.run(16)
    bench.submit()
    bench.run(5)
    paused.frozen = False
    paused.connect("b")
    bench.run(1)
    assert outcome(bench) == [WHOLE]


@pytest.mark.parametrize(("away_s", "seats"), [(2.5, WHOLE), (3.5, THIN)])
def test_a_seat_waits_a_grace_for_a_worker_whose_own_connection_closed(away_s, seats):
    bench, worker = fleet()
    worker.hang_up()
    bench.run(0.1)
    bench.submit()
    bench.run(away_s)
    worker.connect("a")
    bench.run(1)
    assert outcome(bench) == [seats]


@pytest.mark.parametrize(
    ("node", "status", "label"),
    [("a", "partial", "unknown"), ("b", "partial", "unknown"), (None, "complete", "silent")],
)
def test_a_jobs_only_attempt_stays_in_the_base_if_its_worker_is_back_without_it(node, status, label):
    bench, paused = fleet(fanout=3, attempts=1)
    paused.freeze()
    connection, paused.connection = paused.connection, None  # so that nothing reaches it
    bench.submit()
    bench.run(2)
    if node:
        paused.connection, paused.frozen = connection, False
        if node == "a":
            paused.hang_up()
        paused.connect(node)
    bench.run(7)
    assert [(seal.status, counts(seal)) for seal in bench.seals] == [(status, {"fresh": 2, label: 1})]


@pytest.mark.parametrize("fault", [*FAULTS, lambda bench, worker: worker.hang_up()])
@pytest.mark.parametrize("named", [supply.NAMED_WORKERS, 0])
def test_a_failed_seat_that_the_floor_needs_awaits_a_missing_worker(monkeypatch, fault, named):
    monkeypatch.setattr(supply, "NAMED_WORKERS", named)
    bench = Bench(fanout=1, deadline=60, patience=8)
    [failing] = bench.hire("b", value=FAIL)
    bench.submit()
    [spare] = bench.hire("a", work_s=0)
    bench.run(0.5)
    spare.freeze()
    fault(bench, spare)
    bench.run(5 if fault in FAULTS else 2)
    failing.answer()
    bench.run(0.3)
    spare.frozen = False
    spare.connect("c")
    bench.run(1)
    assert outcome(bench) == [{"fresh": 1}]


def test_no_seat_awaits_a_worker_that_has_just_drained_with_a_task_in_hand():
    bench, worker = fleet(patience=30)
    bench.job(2, deadline=60)
    worker.work_s = None
    bench.submit(job=2)
    worker.core.drain(bench.now)
    bench.run(0.1)
    worker.hang_up()
    bench.submit()
    bench.run(0.2)
    assert [counts(seal) for seal in bench.seals if seal.job_id == 1] == [THIN]
