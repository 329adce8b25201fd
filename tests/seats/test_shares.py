"""No job gets every seat or every start, and no input waits for a task that is past its deadline."""

from collections import Counter

import pytest

from tallyhouse.wire.calls import ChangeJob
from tests.seats.bench import Bench
from tests.seats.test_starved import hold_at_capacity


@pytest.mark.usefixtures("busy_gateways")
def test_a_job_is_not_charged_for_seats_that_expired_unserved():
    bench = Bench(fanout=3, every=0.06, deadline=1, input=0, late="refuse")
    bench.job(2, fanout=3, every=0.04, deadline=1, input=0, late="refuse")
    bench.hire("aaa", work_s=0.1, slots=1)
    bench.run(8)
    before = [len(worker.tasks) for worker in bench.workers]
    bench.run(8)
    tasks = Counter(
        task.offer.job
        for worker, old in zip(bench.workers, before, strict=True)
        for task in worker.tasks[old:]
    )
    assert min(tasks["j1"], tasks["j2"]) > 0.4 * tasks.total() > 20


def test_jobs_for_different_workers_share_the_starts_of_an_overloaded_shard(monkeypatch):
    bench = Bench()
    bench.job(2, needs=("other",))
    bench.hire("abc", work_s=0, tags=["other"], slots=50)
    hold_at_capacity(bench, monkeypatch, 3000)
    bench.submit(200)
    bench.submit(200, job=2)
    bench.run(4)
    starts = Counter(seal.job_id for seal in bench.seals)
    assert min(starts[1], starts[2]) > 0.35 * starts.total() > 3


def test_a_job_that_is_changed_often_keeps_its_share():
    bench = Bench()
    bench.job(2)
    bench.hire("abc", work_s=0.2, slots=1)
    bench.submit(40)
    bench.submit(40, job=2)
    for serial in range(1, 100):
        bench.shards[1].leader.command(ChangeJob(job=2, client=b"c", serial=serial, spec={"grace": 0}), id)
        bench.run(0.05)
    starts = Counter(seal.job_id for seal in bench.seals)
    assert starts[2] > 0.35 * starts.total() > 5


def test_an_input_does_not_wait_for_the_deadline_of_a_task_that_has_ended():
    bench = Bench(deadline=1, late="carry")
    bench.job(2, deadline=600)
    hung, *_ = workers = bench.hire("abc", work_s=0, slots=2)
    hung.work_s = None
    bench.submit()
    bench.submit(job=2)
    hung.answer()
    bench.run(0.2)
    bench.submit()
    bench.run(2)
    assert len(bench.seals) == 3 and len(hung.tasks) == 3
    bench.submit()
    assert len(workers[1].tasks) == 4
