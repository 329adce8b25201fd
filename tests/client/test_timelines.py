"""A timeline tells a stalled cluster from slow workers and a queue, on real processes."""

import asyncio
import json
import threading
import time

import pytest
from click.testing import CliRunner

import tallyhouse as th
from tallyhouse.cli import main
from tallyhouse.node.local import LocalCluster
from tests.worker.hosts import leader_of

pytestmark = pytest.mark.slow

FROZEN_S = 4


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), shards=1, gateways=1) as cluster:
        yield cluster


def explained(shared, job, *options):
    arguments = ["explain", job.name, "1", "--timeline", "--profile", str(shared.profile()), *options]
    result = CliRunner().invoke(main, arguments)
    assert result.exit_code == 0, result.output
    return result.stdout


def held_round(crew):
    """Its one task has begun, and ends when the event is set."""
    begun, may_end = threading.Event(), threading.Event()

    async def judge(task, number):
        begun.set()
        while not may_end.is_set():
            await asyncio.sleep(0.02)
        return 1

    crew.hire(judge, 1)
    job = crew.job(th.Sum(), fanout=1, deadline=100)
    round_ = job.submit(0)
    assert begun.wait(60)
    return job, round_, may_end


def test_slow_handlers(shared, crew):
    job, round_, may_end = held_round(crew)
    time.sleep(FROZEN_S)
    may_end.set()
    timeline = round_.result(60).timeline()
    print(timeline)
    assert timeline.largest == "workers" and timeline.total >= FROZEN_S
    assert "was spent waiting for workers" in explained(shared, job)


@pytest.mark.parametrize("spared", ["leader", "follower", None])
def test_a_frozen_majority(shared, client, crew, spared):
    job, round_, may_end = held_round(crew)
    leader = leader_of(client, 1)
    followers = [name for name in shared.names if name != leader]
    frozen = {"leader": followers, "follower": [leader, followers[0]], None: shared.names}[spared]
    for name in frozen:
        shared.pause(name)
    may_end.set()
    time.sleep(FROZEN_S)
    for name in frozen:
        shared.resume(name)
    timeline = round_.result(60).timeline()
    print(timeline)
    assert timeline.cluster >= FROZEN_S - 1.5
    assert {span.trouble for span in timeline.spans} & {"no_leader", "paused", "slow_commit"}
    job.submit(1).result(60)
    shared.kill(leader := leader_of(client, 1))
    assert json.loads(explained(shared, job, "--json"))["cluster"] >= FROZEN_S - 1.5
    shared.restart(leader)
    shared.wait()


def test_a_queue(crew):
    crew.hire(lambda task, number: 1, 1)
    job = crew.job(th.Sum(), fanout=1, deadline=100, paused=True)
    job.enqueue({"first": 0})
    time.sleep(1)
    job.enqueue({"second": 0})
    job.resume()
    first, second = (job.seal(number, 60).timeline() for number in (1, 2))
    print(first, second)
    assert first.queue + first.cluster >= second.queue + 1
