"""A seat that waits for a worker gets one as soon as any is free, whatever befell its gateway meanwhile."""

import asyncio
import threading
import time

import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.config.profile import load_profile, write_profile
from tallyhouse.node.local import LocalCluster
from tests.client.conftest import Crew
from tests.worker.hosts import eventually, serving

pytestmark = pytest.mark.slow

WORKERS = 10


@pytest.mark.parametrize("stop", [LocalCluster.kill, LocalCluster.terminate])
def test_restarting_each_node_twice_uses_up_no_attempt_of_a_waiting_seat(tmp_path, request, stop):
    busy, may_finish = [], threading.Event()

    async def work(task, number):
        if task.input == "long":
            busy.append(number)
            while not may_finish.is_set():
                await asyncio.sleep(0.05)
        return 1

    with LocalCluster(tmp_path, shards=2, gateways=1) as cluster, th.connect(cluster.profile()) as client:
        crew = Crew(cluster, client)
        request.addfinalizer(crew.dismiss)
        crew.hire(work, WORKERS, slots=1)
        job, other = (crew.job(th.Sum(), fanout=WORKERS, quorum=1, deadline=3600) for _ in range(2))
        job.submit("quick", key="first").result(30)  # so that its next input starts with no slot free
        other.submit("long", key="k")
        eventually(lambda: len(busy) == WORKERS)
        round_ = job.submit("quick", key="waits")
        eventually(lambda: job.info().opened == 2)
        for node in "abcabc":
            stop(cluster, node)
            cluster.start()
            time.sleep(3.5)  # past the grace, so that the seats are dealt again
        may_finish.set()
        seal = round_.result(20)
        assert (seal.status, seal.fresh) == ("complete", WORKERS), seal.explain()


def workers_at(cluster, node, **options):
    """Three, whose profile names only that node."""
    profile, path = load_profile(cluster.profile("worker")), cluster.dir / f"only-{node}.toml"
    write_profile(path, replace(profile, nodes={node: profile.nodes[node]}))
    workers = [th.Worker(path, **options) for _ in range(3)]
    for worker in workers:

        @worker.handler("nap")
        async def nap(task):
            return await asyncio.sleep(task.input, 1)

    return workers


def test_a_seat_does_not_wait_for_workers_that_a_higher_priority_took_while_others_idle(tmp_path):
    """The urgent round outlasts the others' deadline. It starts at many moments, since this is a race."""
    with (
        LocalCluster(tmp_path, shards=1, gateways=1) as cluster,
        th.connect(cluster.profile()) as client,
        serving(*workers_at(cluster, "a", slots=1, tags=["gpu"]), *workers_at(cluster, "b", slots=2)),
    ):
        client.wait_for_workers(6, timeout=20)
        usual = {"handler": "nap", "aggregate": th.Sum()}
        urgent = client.job("urgent", **usual, needs=["gpu"], fanout=3, deadline=20, priority=10)
        humble = client.job("humble", **usual, fanout=2, deadline=1.2)
        for trial in range(25):
            rounds = [humble.submit(0.1, key=f"{trial} {n}") for n in range(24)]
            time.sleep(0.1 + 0.025 * (trial % 5))
            rounds.append(urgent.submit(1.6))
            for seal in (round_.result(30) for round_ in rounds):
                assert seal.status == "complete", seal.explain()
