"""Seats and the live count, while real workers move between real nodes. tests/seats has the quick stories."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest

import tallyhouse as th
from tallyhouse.testing import LocalCluster
from tests.promises.by_hand import MOVE, WAIT_S, ByHand
from tests.promises.check_times import COUNT_S

pytestmark = pytest.mark.slow

JOB = {"handler": "h", "aggregate": th.Sum(), "fanout": 10, "quorum": 1, "floor": 0.3}
SETTLE_S = 0.7  # for a leader to hear from every gateway


def until(condition, what):
    limit = time.monotonic() + WAIT_S
    while not (found := condition()):
        assert time.monotonic() < limit, f"waited in vain for {what}"
        time.sleep(0.02)
    return found


def leader_of(client, group):
    return until(lambda: client.status().leaders[group], "a leader")


class Busy(ByHand):
    """It stays live, and keeps its task until told to finish."""

    def __init__(self, profile, node):
        super().__init__(profile, "h", slots=1)
        self.join(node)

    def join(self, node):
        self.connect(node, held=[self.task] if self.task else [])
        self._alive, self._thread = True, threading.Thread(target=self._listen)
        self._thread.start()

    @property
    def task(self):
        return self._tickets[self.done] if self.done < len(self._tickets) else None

    def finish(self):
        ticket = self.task
        self.done += 1
        self.answer(ticket, 1)

    def freeze(self):
        self._alive = False
        self._thread.join()

    def move_when_told(self, node):
        self._next(MOVE)
        self.close()
        time.sleep(0.02)  # the longest that the library waits
        self.join(node)

    def die(self):
        self.freeze()
        self.close()

    def _listen(self):
        while self._alive:
            with suppress(TimeoutError):
                self._next(wait_s=0.05)


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path, shards=1, gateways=1) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with th.connect(cluster.profile("admin")) as client:
        yield client


@pytest.fixture
def hire(cluster):
    def hire(node):
        cleanup.callback((worker := Busy(cluster.profile("worker"), node)).die)
        return worker

    with ExitStack() as cleanup:
        yield hire


@pytest.fixture
def lose_leaders(cluster, client):
    """Only the replica dies, so no worker and no gateway is lost."""

    def is_whole():
        status = client.status()
        return all(status.leaders) and all(node.state == "serving" for node in status.nodes)

    def lose(count):
        time.sleep(SETTLE_S)
        for _ in range(count):
            until(is_whole, "every replica")
            os.kill(cluster.pids(leader_of(client, 1))["replica-1"], signal.SIGKILL)
            time.sleep(SETTLE_S)

    return lose


def seat_ten(client, workers):
    client.wait_for_workers(10, timeout=WAIT_S)
    time.sleep(SETTLE_S)
    job = client.job("one", **JOB | {"floor": 0.5}, deadline=60, patience=3)
    job.submit("q")
    until(lambda: all(worker.task for worker in workers), "a task for each worker")
    return job


@pytest.mark.parametrize("failovers", [0, 1])
def test_a_seat_is_owed_by_its_second_worker_that_moved_to_the_gateway_of_its_first(
    client, hire, lose_leaders, failovers
):
    job = seat_ten(client, first := [hire("a") for _ in range(10)])
    for worker in first:
        worker.freeze()
    *quick, mover = second = [hire("b") for _ in range(6)]
    until(lambda: all(worker.task for worker in second), "six seats to be offered again, for the floor")
    mover.freeze()
    mover.join("a")
    lose_leaders(failovers)
    for worker in quick:
        worker.finish()
    for worker in first:
        worker.die()
    time.sleep(SETTLE_S)  # the round has its floor, and only the mover's seat keeps it open
    mover.finish()
    seal = job.seal(1, timeout=WAIT_S).record
    assert (seal.quorum, seal.fresh, seal.silent) == (6, 6, 4)


def test_a_seat_is_owed_by_a_worker_that_a_stopping_node_sends_away(cluster, client, hire):
    leader = leader_of(client, 1)
    stopping = next(node for node in cluster.names if node != leader)
    *quick, mover = workers = [hire(node) for node in [leader] * 9 + [stopping]]
    job = seat_ten(client, workers)
    for worker in quick:
        worker.finish()
    supervisor = cluster.pids(stopping)["supervisor"]
    mover.freeze()  # or its thread might read the order first, and pass over it
    os.kill(supervisor, signal.SIGTERM)
    mover.move_when_told(leader)
    time.sleep(SETTLE_S)
    mover.finish()
    seal = job.seal(1, timeout=WAIT_S).record
    assert (seal.quorum, seal.fresh, seal.silent) == (10, 10, 0)


def test_a_worker_that_froze_just_before_its_node_stopped_leaves_the_count_in_time(cluster, client, hire):
    """The node has yet to suspect it, and so sends it away with the rest."""
    until(lambda: all(client.status().leaders), "leaders")
    leader = leader_of(client, 0)
    stopping, staying = (node for node in cluster.names if node != leader)
    supervisor = cluster.pids(stopping)["supervisor"]
    frozen, movers = [hire(stopping) for _ in range(3)], [hire(stopping) for _ in range(12)]
    client.wait_for_workers(15, timeout=WAIT_S)
    for worker in frozen + movers:
        worker.freeze()
        for other in frozen + movers:
            other.beat()
    froze_at = time.monotonic()
    while time.monotonic() < froze_at + 0.7:
        time.sleep(0.02)
        for worker in movers:
            worker.beat()
    os.kill(supervisor, signal.SIGTERM)
    with ThreadPoolExecutor(len(movers)) as threads:
        list(threads.map(lambda worker: worker.move_when_told(staying), movers))
    time.sleep(max(0, froze_at + COUNT_S - time.monotonic()))
    assert client.live().count == len(movers)
