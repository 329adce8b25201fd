"""Teams hold equal shares of the slots, whatever their handlers, tasks' lengths and neighbours."""

from collections import Counter

import pytest
from msgspec.structs import replace

from tallyhouse.config.tokens import issue
from tests.seats import bench as benches
from tests.seats.bench import Bench

pytestmark = pytest.mark.timeout(1200)  # under the sanitizers, dozens of lines take minutes

HANDLERS = [f"h{number}" for number in range(48)]


@pytest.fixture(autouse=True)
def workers_have_every_handler(monkeypatch):
    def hello(real=benches.Hello, **fields):
        return replace(real(**fields), handlers=[(name, None) for name in ["h", *HANDLERS]])

    monkeypatch.setattr(benches, "Hello", hello)


def hire(bench, team="*", nodes="abc" * 4, slots=4, **fields):
    return bench.hire(nodes, slots=slots, token=issue(b"secret", "cluster", "worker", team=team), **fields)


def slots_held(bench, workers, work_s, seconds=6):
    """The mean of job 1, and of all others together, after a start-up. `work_s` gives each task's length."""
    held, steps = Counter(), 50 * seconds
    for step in range(-steps // 2, steps):
        bench.run(0.02)
        for worker in workers:
            for task in [task for task in worker.tasks[-200:] if not task.row]:
                held[task.job == "j1"] += step >= 0
                if bench.now >= task.starts + work_s(task):
                    worker.answer(task)
    return held[True] / steps, held[False] / steps


def assert_equal_shares(one, others):
    assert one + others > 0.9 * 48 and min(one, others) > 0.9 * max(one, others), (one, others)


@pytest.mark.slow
def test_a_team_with_a_handler_for_each_job():
    count, bench = len(HANDLERS), Bench(shards=2, team="one", fanout=1)
    for job, handler in enumerate(HANDLERS, 2):
        bench.job(job, shard=1 + job % 2, team="many", handler=handler, fanout=1)
    workers = hire(bench)
    for job in range(1, 2 + count):
        bench.submit(1000 if job == 1 else 60, job=job)
    assert_equal_shares(*slots_held(bench, workers, lambda task: 0.5 + task.round % 5 / 20))
    assert len({task.job for worker in workers for task in worker.tasks[-30:]}) == 1 + count


@pytest.mark.slow
def test_a_third_teams_backlogs_for_its_own_workers():
    bench = Bench(shards=2, team="one", fanout=1)
    for job in range(2, 14):
        bench.job(job, shard=1 + job % 2, team="many", fanout=1)
    for job, handler in enumerate(HANDLERS[:36], 14):
        bench.job(job, team="third", handler=handler, needs=("own",), fanout=1, deadline=60)
    workers = hire(bench)
    hire(bench, "third", "abc", 1, tags=["own"])
    for job in range(49, 0, -1):
        bench.submit(1000 if job == 1 else 100 if job < 14 else 5, job=job)
    assert_equal_shares(*slots_held(bench, workers, lambda task: 0.5 + task.round % 5 / 20))


@pytest.mark.parametrize(
    ("shard", "fanout"), [(2, 1), *(pytest.param(*each, marks=pytest.mark.slow) for each in [(1, 1), (2, 4)])]
)
def test_a_team_with_long_tasks(shard, fanout):
    """With several seats, one is much slower than the rest."""
    bench = Bench(shards=2, team="quick", fanout=1, deadline=60)
    bench.job(2, shard=shard, team="slow", fanout=fanout, deadline=60)
    workers = hire(bench)
    bench.submit(2000, job=1)
    bench.submit(500, job=2)

    def work_s(task):
        return 0.2 if task.job == "j1" else 0.5 if task.seat else 2

    assert_equal_shares(*slots_held(bench, workers, work_s))


@pytest.mark.slow
def test_three_teams():
    bench = Bench(shards=2, team="quick", fanout=1, deadline=60)
    bench.job(2, shard=2, team="slow", fanout=1, deadline=60)
    bench.job(3, team="third", fanout=2, deadline=60)
    workers = hire(bench)
    for job in 1, 2, 3:
        bench.submit(1500 // job, job=job)
    one, others = slots_held(bench, workers, lambda task: {"j1": 0.2, "j2": 2, "j3": 0.7}[task.job])
    assert one + others > 0.9 * 48 and 0.9 < 2 * one / others < 1.1, (one, others)


@pytest.mark.slow
def test_many_lines_do_not_each_fill_the_gateways_queue_while_gateways_lag():
    bench = Bench(shards=2, team="one", fanout=1, deadline=60)
    for job, handler in enumerate(HANDLERS[:12], 2):
        bench.job(job, shard=1 + job % 2, team="many", handler=handler, fanout=1, deadline=60)
    workers = hire(bench)
    for job in range(1, 14):
        bench.submit(500 if job == 1 else 60, job=job)
    slots_held(bench, workers, lambda task: 0.5 + task.round % 5 / 20, seconds=2)

    def opened():
        return sum(job.opened for shard in bench.shards.values() for job in shard.machine.jobs.values())

    before = opened()
    for node in bench.nodes.values():
        node.lag()
    bench.run(0.6)
    assert opened() - before < 13
