"""A seat's worker that is on no roll does not stand for one that is."""

import pytest

from tallyhouse.gateway.seating import news
from tests.seats.bench import FAIL, Bench
from tests.seats.test_roll_call import outcome


def beside_a_busy_worker(**spec):
    """Job 2's round has a fresh seat, a running one, and one that waits for a worker of job 1's."""
    bench = Bench(fanout=1, deadline=100)
    [busy] = bench.hire("a", slots=1, tags=["t"])
    bench.submit()
    [quick], [slow] = bench.hire("a", work_s=0, tags=["t"]), bench.hire("a", tags=["t"])
    bench.job(2, input=0, every=20, fanout=3, floor=0.3, quorum=0.5, deadline=19, **spec)
    while not slow.tasks:
        bench.run(0.1)
    bench.run(1)
    assert bench.labels(job=2) == {"fresh": 1, "running": 1, "waiting": 1}
    return bench, busy, quick, slow


@pytest.mark.parametrize("has_election", [False, True])
@pytest.mark.parametrize("spec", [{}, {"panel": {"t": 3}}])
def test_drains_that_a_large_gateway_tells_in_two_parts_hide_no_worker(spec, has_election, monkeypatch):
    monkeypatch.setattr(news, "GATHER_WORKER_S", 1.0)  # as on a gateway with 2,500 workers
    bench, busy, quick, slow = beside_a_busy_worker(**spec)
    if has_election:
        bench.elect()
        bench.run(4)
    for round_ in bench.nodes["a"].gateway.session(1).assignments:
        round_.may_close_at = bench.now + 10  # as if the job's rounds had been slow
    for worker in quick, slow:
        worker.core.drain(bench.now)
        bench.run(0.05)
    bench.run(1)
    assert bench.labels(job=2) == {"fresh": 1, "running": 1, "waiting": 1}
    busy.work_s = 0
    bench.run(0.5)
    assert outcome(bench)[-1] == ("complete", {"fresh": 2, "running": 1})


def test_a_holders_drain_does_not_end_the_patience_for_a_paused_worker():
    bench = Bench(fanout=3, floor=0.3, quorum=0.5, deadline=120, patience=30)
    _, [slow], [paused] = bench.hire("a", work_s=0), bench.hire("a"), bench.hire("a", work_s=0)
    paused.freeze()
    bench.run(1.5)
    bench.submit(key="k")
    slow.core.drain(bench.now)
    bench.run(22)
    assert bench.labels() == {"fresh": 1, "running": 1, "unknown": 1}
    bench.run(8)
    assert outcome(bench) == [("complete", {"fresh": 1, "running": 1, "unoffered": 1})]


def test_a_round_with_too_few_workers_still_closes_without_its_slowest():
    bench = Bench(fanout=5, floor=0.2, quorum=0.6)
    bench.hire("ab", work_s=0), bench.hire("c")
    bench.submit()
    assert outcome(bench) == [("complete", {"fresh": 2, "running": 1, "unoffered": 2})]


def failed_beside_a_spare(fault, **spec):
    bench = Bench(fanout=2, floor=0.5, deadline=60, patience=8, **spec)
    _, [broken] = bench.hire("a", work_s=0, tags=["t"]), bench.hire("a", value=FAIL, tags=["t"])
    bench.submit(key="k")
    [spare] = bench.hire("b", work_s=0, tags=["t"])
    bench.run(0.5)
    {"pause": spare.freeze, "reset": spare.hang_up, "lost gateway": bench.nodes["b"].kill}[fault]()
    bench.run(1.2)
    broken.answer()
    bench.run(1)
    return bench, spare


@pytest.mark.parametrize("spec", [{}, {"panel": {"t": 2}}])
@pytest.mark.parametrize("has_election", [False, True])
@pytest.mark.parametrize("fault", ["pause", "reset", "lost gateway"])
def test_a_seat_that_is_due_another_attempt_waits_for_a_worker_that_is_awaited(fault, has_election, spec):
    bench, spare = failed_beside_a_spare(fault, **spec)
    if has_election:
        bench.elect()
    bench.run(0.4)
    spare.frozen = False
    spare.core.disconnect()
    spare.connect("c")
    bench.run(1)
    assert outcome(bench) == [("complete", {"fresh": 2})]


def test_but_for_no_longer_than_the_patience():
    bench, _ = failed_beside_a_spare("pause")
    bench.run(6.5)
    assert outcome(bench) == [("complete", {"fresh": 1, "failed": 1})]
