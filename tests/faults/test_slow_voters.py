"""No worker dies, so a round has the answer that it would have had with no fault."""

import asyncio
import contextlib
import itertools
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tallyhouse as th
from tallyhouse.node.local import LocalCluster
from tests.client.conftest import Crew
from tests.relay.rig import RelayProcess
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow

VOTERS = 30


def pids_of(cluster, nodes, role):
    return [pid for node in nodes for name, pid in cluster.pids(node).items() if role in name]


def freeze(pids, seconds):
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
    freeze(pids_of(cluster, "ab", "replica"), 2)


def freeze_every_gateway(cluster):
    freeze(pids_of(cluster, "abc", "gateway"), 2)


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
        for seal in [each.result(30) for each in rounds]:
            assert seal.value.counts == {"pass": 18, "fail": 12}, str(seal.explain())


def kill_every_gateway(cluster):
    for pid in pids_of(cluster, "abc", "gateway"):
        os.kill(pid, signal.SIGKILL)


@pytest.mark.timeout(300)
@pytest.mark.parametrize("has_relay", [False, True])
def test_a_complete_panel_has_every_judge_of_a_busy_fleet(tmp_path, has_relay):
    """Every seat is needed and no worker is spare, so any seat that leaves the base shows."""
    ended = threading.Event()
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster(tmp_path / "cluster", shards=2, gateways=2))
        crew = Crew(cluster, stack.enter_context(th.connect(cluster.profile(), timeout=60)))
        faults = [freeze_every_gateway, kill_every_gateway, kill_two_nodes, freeze_every_gateway]
        where = str(tmp_path / "socket") if has_relay else ""
        if has_relay:
            relay = stack.enter_context(RelayProcess(cluster.profile("worker"), where, tmp_path / "log"))
            faults += [lambda _: freeze(relay.pids, 4)] * 2
        stack.callback(crew.dismiss)
        crew.hire(lambda task, number: asyncio.sleep(random.uniform(0.05, 0.4), 1), 12, slots=2, relay=where)
        job = crew.job(th.Sum(), fanout=12, quorum=1, deadline=30)
        items = ((str(n), n) for n in itertools.takewhile(lambda _: not ended.is_set(), itertools.count()))
        grading = stack.enter_context(ThreadPoolExecutor(1)).submit(list, job.map(items))
        stack.callback(ended.set)
        for fault in faults:
            time.sleep(6)
            fault(cluster)
        ended.set()
        thin = [str(seal.explain()) for seal in grading.result() if seal.record.fresh != 12]
        assert {seal.value for seal in grading.result()} == {12}, "\n".join(thin[:5])
        assert not [seal for seal in job.seals(follow=False) if seal.record.silent or seal.record.unoffered]
