"""A task is stopped however its worker or its gateway missed the news, and however long ago that was."""

import pytest

from tallyhouse.model.outcome import Code
from tallyhouse.rounds.leading.presence import bystanders
from tallyhouse.wire.calls import ChangeJob
from tests.seats.bench import Bench
from tests.seats.test_bystanders import standing_by, until
from tests.seats.test_cancels import start


def delete(bench):
    bench.shards[1].leader.command(ChangeJob(job=1, client=b"c", serial=1, state="deleted"), id)
    bench.run(0.3)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_worker_that_was_long_away_or_whose_gateway_is_new(is_restarted):
    bench, quick, slow = start()
    bench.submit()
    slow.hang_up()
    quick.answer()
    bench.run(1 if is_restarted else 17)
    if is_restarted:
        bench.nodes["c"].kill()
        bench.restart("c")
    slow.connect("c")
    bench.run(0.01)
    bench.elect()
    bench.run(0.3)
    assert bench.seals and slow.tasks[0].outcome == Code.CANCELLED


@pytest.mark.parametrize("meanwhile", ["", "moved", "away", "unheard"])
def test_late_work_runs_on_until_its_job_is_deleted(meanwhile):
    bench = Bench(fanout=2, quorum=0.5, floor=0.5, deadline=600, late="carry")
    [quick], [slow] = bench.hire("a"), bench.hire("b")
    bench.submit()
    quick.answer()
    bench.run(0.3)
    if meanwhile in ("moved", "away"):
        slow.hang_up()
    if meanwhile == "moved":
        slow.connect("c")
    bench.run(6)
    assert bench.seals and not slow.tasks[0].outcome
    bench.nodes["b"].frozen = meanwhile == "unheard"
    delete(bench)
    if meanwhile == "unheard":
        bench.nodes["b"].updates.clear()
        bench.elect()
        bench.nodes["b"].recover()
    if meanwhile == "away":
        slow.connect("c")
    bench.run(0.3)
    assert slow.tasks[0].outcome == Code.CANCELLED


@pytest.mark.parametrize("is_back_first", [False, True])
def test_a_worker_that_comes_back_to_a_bystander(monkeypatch, is_back_first):
    monkeypatch.setattr(bystanders, "SMALL_CLUSTER", 2)
    bench = Bench(fanout=1, deadline=600, patience=60)
    [worker] = bench.hire("b")
    bench.run(0.3)
    bench.submit(key="k")
    until(bench, lambda: standing_by(bench) == "ac", 10)
    bench.run(0.05)
    bench.nodes["c"].lag()
    worker.node = None
    if is_back_first:
        worker.connect("c")
        bench.run(0.05)
    delete(bench)
    bench.nodes["c"].recover()
    if not is_back_first:
        worker.connect("c")
    bench.run(1.5)
    assert worker.tasks[0].outcome == Code.CANCELLED
