"""No worker dies, so a round has the answer that it would have had with no fault."""

import asyncio
import os
import signal
import threading
import time

import pytest

import tallyhouse as th
from tallyhouse.node.local import LocalCluster
from tests.client.conftest import Crew
from tests.worker.hosts import eventually

VOTERS = 30


def freeze(cluster, nodes, role, seconds):
    pids = [pid for node in nodes for name, pid in cluster.pids(node).items() if role in name]
    assert pids
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(seconds)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def kill_two_nodes(cluster):
    for node in "ab":
        cluster.kill(node)
    time.sleep(1)
    cluster.start()


def freeze_two_nodes_replicas(cluster):
    freeze(cluster, "ab", "replica", 2)


def freeze_every_gateway(cluster):
    freeze(cluster, "abc", "gateway", 2)


@pytest.mark.parametrize("fault", [kill_two_nodes, freeze_two_nodes_replicas, freeze_every_gateway])
def test_slow_votes_are_counted_after_the_coordinator_was_in_trouble(tmp_path, request, fault):
    started, may_answer = [], threading.Event()

    async def vote(task, number):
        started.append(number)
        is_slow = number % 5 < 2
        while is_slow and not may_answer.is_set():
            await asyncio.sleep(0.05)
        return "fail" if is_slow else "pass"

    with LocalCluster(tmp_path, shards=2, gateways=1) as cluster, th.connect(cluster.profile()) as client:
        crew = Crew(cluster, client)
        request.addfinalizer(crew.dismiss)
        crew.hire(vote, VOTERS)
        rounds = [crew.job(th.Vote(), fanout=VOTERS, quorum=1, deadline=60).submit(0) for _ in range(2)]
        eventually(lambda: len(started) == 2 * VOTERS)
        fault(cluster)
        time.sleep(4)  # past every grace
        may_answer.set()
        assert [each.result(30).value.counts for each in rounds] == [{"pass": 18, "fail": 12}] * 2
