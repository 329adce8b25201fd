"""A live worker that the coordinator loses, freezes out or sends away comes back in time to keep its seat."""

import asyncio
import contextlib
import os
import signal
import socket
import threading
import time

import psutil
import pytest

import tallyhouse as th
from tallyhouse import limits
from tallyhouse.model.view import WORKER_PORT
from tallyhouse.node.local import LocalCluster
from tests.client.conftest import Crew
from tests.relay.rig import RelayProcess
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow

QUICK, SLOW = 36, 24
VOTERS = QUICK + SLOW
EVERY_VOTE = {"pass": QUICK, "fail": SLOW}
GRACE_S = 3


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


class Panel:
    """Quick voters pass at once. Slow ones, which may have a relay, fail when they are told to."""

    def __init__(self, folder, stack, has_relay):
        cluster = self.cluster = stack.enter_context(LocalCluster(folder / "cluster", shards=2, gateways=1))
        self.client = stack.enter_context(th.connect(cluster.profile(), timeout=30))
        where = str(folder / "socket") if has_relay else ""
        if has_relay:
            self.relay = stack.enter_context(RelayProcess(cluster.profile("worker"), where, folder / "log"))
        self._may_answer, self._started = threading.Event(), set()
        self.crew = Crew(cluster, self.client)
        stack.callback(self.crew.dismiss)
        self.crew.hire(self._vote, QUICK)
        self.crew.hire(self._vote, SLOW, relay=where)
        time.sleep(GRACE_S)  # so that no grace from the cluster's start is still running

    def chatter(self):
        """A worker's patience counts from the last frame that it got, so this makes it wait the longest."""
        self.crew.job(th.Sum(), fanout=VOTERS, deadline=20, every=0.2, input="chatter")

    def ask(self, deadline):
        round_ = self.crew.job(th.Vote(), fanout=VOTERS, quorum=1, deadline=deadline).submit("vote", key="k")
        eventually(lambda: len(self._started) == VOTERS)
        time.sleep(0.5)  # for the quick votes to be counted
        return round_

    def assert_every_vote_counts(self, round_):
        """Call it while the fault lasts. Each slow vote then comes as its worker returns, so the first
        to return do not hold the round open for the rest."""
        self._may_answer.set()
        seal = round_.result(30)
        assert (seal.status, seal.unchecked_value.counts) == ("complete", EVERY_VOTE), seal.explain()

    async def _vote(self, task, number):
        if task.input == "chatter":
            return 0
        self._started.add(number)
        while number >= QUICK and not self._may_answer.is_set():
            await asyncio.sleep(0.05)
        return "pass" if number < QUICK else "fail"


def test_slow_votes_outlast_a_frozen_relay_under_a_short_deadline(tmp_path, stack):
    panel = Panel(tmp_path, stack, has_relay=True)
    panel.chatter()
    round_ = panel.ask(deadline=10)
    panel.relay.freeze()
    panel.assert_every_vote_counts(round_)


def test_slow_votes_outlast_a_frozen_node_under_a_short_deadline(tmp_path, stack):
    panel = Panel(tmp_path, stack, has_relay=False)
    panel.chatter()
    round_ = panel.ask(deadline=10)
    panel.cluster.pause("c")
    panel.assert_every_vote_counts(round_)


def test_slow_votes_outlast_a_relay_and_a_node_that_freeze_together(tmp_path, stack):
    """A worker that leaves the relay may dial the frozen node first."""
    panel = Panel(tmp_path, stack, has_relay=True)
    panel.chatter()
    round_ = panel.ask(deadline=60)
    panel.relay.freeze()
    panel.cluster.pause("c")
    panel.assert_every_vote_counts(round_)


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL], ids=["politely", "killed"])
def test_slow_votes_outlast_a_relay_that_stops_while_a_node_hangs(tmp_path, stack, how):
    panel = Panel(tmp_path, stack, has_relay=True)
    panel.cluster.pause("c")
    time.sleep(2 * GRACE_S + 1)  # until the hung node's own grace is long over
    panel.client.wait_for_workers(VOTERS, timeout=30)
    round_ = panel.ask(deadline=60)
    panel.relay.process.send_signal(how)
    panel.assert_every_vote_counts(round_)


def test_workers_whose_own_connections_break_while_a_node_hangs_keep_their_seats(tmp_path, stack):
    """Each round waits for one worker, so no other's return holds it open."""
    workers, may_answer = 20, threading.Event()

    async def answer(task, number):
        while number == task.input and not may_answer.is_set():
            await asyncio.sleep(0.05)
        return 1

    cluster = stack.enter_context(LocalCluster(tmp_path, shards=1, gateways=1))
    client = stack.enter_context(th.connect(cluster.profile(), timeout=30))
    crew = Crew(cluster, client)
    stack.callback(crew.dismiss)
    crew.hire(answer, workers)
    jobs = [crew.job(th.Sum(), fanout=workers, quorum=1, deadline=60) for _ in range(workers)]
    cluster.pause(next(node for node in "abc" if node not in client.status().leaders))
    time.sleep(2 * GRACE_S + 1)  # until the hung node's own grace is long over
    client.wait_for_workers(workers, timeout=30)
    rounds = [job.submit(number) for number, job in enumerate(jobs)]
    eventually(lambda: len(crew.outcomes) == workers * (workers - 1))
    ports = {cluster.config(node).listen(WORKER_PORT)[1] for node in "abc"}
    for connection in psutil.Process().net_connections():
        if connection.raddr and connection.raddr.port in ports:
            with socket.socket(fileno=os.dup(connection.fd)) as broken:
                broken.shutdown(socket.SHUT_RDWR)
    time.sleep(GRACE_S)
    may_answer.set()
    assert [round_.result(30).fresh for round_ in rounds] == [workers] * workers


def test_slow_votes_outlast_a_frozen_majority_of_which_one_node_returns(tmp_path, stack):
    """However long workers have been dialling, none waits at the other node for longer than the grace."""
    panel = Panel(tmp_path, stack, has_relay=False)
    round_ = panel.ask(deadline=120)
    for node in "bc":
        panel.cluster.pause(node)
    time.sleep(18)
    panel.cluster.resume("b")
    panel.assert_every_vote_counts(round_)


def test_a_worker_that_reconnects_keeps_its_seat_while_its_large_result_waits_for_the_log(tmp_path, stack):
    workers, rounds, value = 30, 16, bytes(limits.VALUE_BYTES - 100)
    started, may_answer = [], threading.Event()

    async def answer(task, number):
        started.append(number)
        while not may_answer.is_set():
            await asyncio.sleep(0.05)
        return value

    cluster = stack.enter_context(LocalCluster(tmp_path, shards=1, gateways=1))
    crew = Crew(cluster, stack.enter_context(th.connect(cluster.profile(), timeout=30)))
    stack.callback(crew.dismiss)
    crew.hire(answer, workers)
    jobs = [crew.job(th.Collect(), fanout=workers, quorum=1, deadline=90) for _ in range(rounds)]
    time.sleep(GRACE_S)
    for job in jobs:
        job.submit(0, key="k")
    eventually(lambda: len(started) == workers * rounds)
    may_answer.set()
    eventually(lambda: crew.outcomes)
    psutil.Process(cluster.pids("a")["gateway-0"]).kill()
    assert len(crew.outcomes) < workers * rounds / 2, "too few results were waiting to show anything"
    assert [job.seal(1, timeout=90).fresh for job in jobs] == [workers] * rounds
