"""Whether a seat is silent or unoffered does not depend on which leader seals it.

Two rounds of ten seats start together on fifteen workers of one slot, so five seats find no worker.
"""

import os
import signal
import threading
import time
from contextlib import ExitStack, suppress

import pytest

import tallyhouse as th
from tallyhouse.testing import LocalCluster
from tests.promises.by_hand import WAIT_S, ByHand

JOB = {"handler": "h", "aggregate": th.Sum(), "fanout": 10, "quorum": 1, "floor": 0.3}
SCHEDULE = {"every": 600, "deadline": 60, "input": "q", "paused": True}
SETTLE_S = 0.7  # for a leader to hear from every gateway

failovers = pytest.mark.parametrize("failovers", [0, 1, 2])


def until(condition, what):
    limit = time.monotonic() + WAIT_S
    while not condition():
        assert time.monotonic() < limit, f"waited in vain for {what}"
        time.sleep(0.02)


class Busy(ByHand):
    """It stays live, and keeps its task until told to finish."""

    def __init__(self, profile, node):
        super().__init__(profile, "h", slots=1)
        self.connect(node)
        self._alive, self._thread = True, threading.Thread(target=self._listen)
        self._thread.start()

    @property
    def task(self):
        return self._tickets[self.done] if self.done < len(self._tickets) else None

    def finish(self):
        ticket = self.task
        self.done += 1
        self.answer(ticket, 1)

    def die(self):
        self._alive = False
        self._thread.join()
        self.close()

    def _listen(self):
        while self._alive:
            with suppress(TimeoutError):
                self._next(wait_s=0.05)


class Crowd:
    """`ten` have one round's seats, and `five` have half of those of `job`'s."""

    def __init__(self, cluster, client, cleanup):
        self._cluster, self._client, self._cleanup = cluster, client, cleanup
        workers = [self.hire(node) for node in cluster.names * 5]
        client.wait_for_workers(15, timeout=WAIT_S)
        jobs = [client.job(name, **JOB, **SCHEDULE) for name in ("one", "two")]
        start_at = time.time() + SETTLE_S
        for job in jobs:
            job.resume(start_at=start_at)
        until(lambda: all(worker.task for worker in workers), "a task for each worker")
        crews = {job: [w for w in workers if w.task[:4] == job.id.to_bytes(4, "little")] for job in jobs}
        (self.job, self.five), (_, self.ten) = sorted(crews.items(), key=lambda crew: len(crew[1]))
        assert len(self.five) == 5

    def hire(self, node):
        self._cleanup.callback((worker := Busy(self._cluster.profile("worker"), node)).die)
        return worker

    def lose_leaders(self, count):
        """Only the replica dies, so no worker and no gateway is lost."""
        time.sleep(SETTLE_S)
        for _ in range(count):
            until(self._is_whole, "every replica")
            os.kill(self._cluster.pids(self._client.status().leaders[1])["replica-1"], signal.SIGKILL)
            time.sleep(SETTLE_S)

    def seats(self):
        """Fresh, silent and unoffered, once the five have answered."""
        for worker in self.five:
            worker.finish()
        seal = self.job.seal(1, timeout=WAIT_S).record
        return seal.fresh, seal.silent, seal.unoffered

    def _is_whole(self):
        status = self._client.status()
        return all(status.leaders) and all(node.state == "serving" for node in status.nodes)


@pytest.fixture
def crowd(tmp_path):
    with (
        LocalCluster(tmp_path, shards=1, gateways=1) as cluster,
        th.connect(cluster.profile("admin")) as client,
        ExitStack() as cleanup,
    ):
        yield Crowd(cluster, client, cleanup)


@failovers
def test_seats_that_found_no_worker_stay_unoffered(crowd, failovers):
    crowd.lose_leaders(failovers)
    assert crowd.seats() == (5, 0, 5)


@failovers
def test_seats_that_found_no_worker_go_to_workers_that_come_free(crowd, failovers):
    crowd.lose_leaders(failovers)
    for worker in crowd.ten:
        worker.finish()
    until(lambda: sum(bool(worker.task) for worker in crowd.ten) == 5, "the five seats to be offered")
    for worker in crowd.ten:
        if worker.task:
            worker.finish()
    assert crowd.seats() == (10, 0, 0)


@failovers
def test_seats_that_were_filled_through_another_gateway_and_then_lost_stay_silent(crowd, failovers):
    newcomers = [crowd.hire("a") for _ in range(5)]  # every gateway had a seat that it could not fill
    until(lambda: all(worker.task for worker in newcomers), "the five seats to be offered")
    for worker in newcomers:
        worker.die()
    crowd.lose_leaders(failovers)
    assert crowd.seats() == (5, 5, 0)
