"""A job that its provider has slowed makes no burst of calls after an election."""

import pytest

from tests.seats.bench import Bench


def slowed():
    """To 80 tasks a second, with 640 free slots and a queue that could fill them."""
    bench = Bench(fanout=5, deadline=30)
    workers = bench.hire("abcab", slots=128)
    bench.submit(24)
    for worker in workers:
        for task in worker.tasks[::3]:
            worker.core.rest(task, b"429", bench.now)
        worker.work_s = 0.3
    bench.run(0.05)
    bench.submit(300)
    bench.run(0.8)
    assert is_slowed(bench)
    return bench


def is_slowed(bench):
    return bench.shards[1].leader.fleet.throttles.is_slowed(1)


def tasks_started_in(bench, seconds):
    before = bench.shards[1].machine.jobs[1].opened
    bench.run(seconds)
    return 5 * (bench.shards[1].machine.jobs[1].opened - before)


@pytest.mark.parametrize("elections", [1, 3])
def test_a_new_leader_goes_on_at_the_rate(elections):
    bench = slowed()
    for _ in range(elections):
        bench.elect()
        assert 20 <= tasks_started_in(bench, 0.5) <= 70


def test_a_job_returns_to_full_speed_under_a_new_leader_and_stays_there():
    bench = slowed()
    bench.elect()
    bench.run(15)
    assert [seal.status for seal in bench.seals] == ["complete"] * 324
    for _ in range(3):
        bench.submit()
        bench.run(1)
    assert not is_slowed(bench)
    bench.elect()
    assert not is_slowed(bench)


def test_a_new_leader_takes_up_no_rate_from_long_ago():
    bench = slowed()
    bench.now += 70
    bench.elect()
    bench.run(0.1)
    assert not is_slowed(bench)
