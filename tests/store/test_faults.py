"""A backlog of large values, through kills of nodes, of their store processes and of the store."""

import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

import tallyhouse as th
from tallyhouse.config.store import BESIDE_NODES
from tallyhouse.node.local import LocalCluster
from tallyhouse.transfers.cache import VARIABLE
from tests.operations.helpers import fleet, job_of
from tests.transfers.rig import digest, noise

pytestmark = [pytest.mark.slow, pytest.mark.timeout(400)]

SIZE = 1_200_000


def answer(task):
    return {"saw": digest(task.input), "made": noise(task.key, SIZE)}


def check_through(faults, cluster, monkeypatch, tmp_path):
    """Each fault strikes while inputs and results are on their way. A fresh cache then reads them all."""
    monkeypatch.setenv(VARIABLE, str(tmp_path / "cache"))
    is_over, sealed = threading.Event(), threading.Semaphore(0)

    def inputs():
        for number in range(10_000):
            if not is_over.is_set():
                yield f"k{number}", noise(number, SIZE)

    def strike():
        try:
            for fault in faults:
                for _ in range(4):
                    assert sealed.acquire(timeout=120)
                fault()
        finally:
            is_over.set()

    with (
        th.connect(cluster.profile("client"), timeout=120) as client,
        fleet(cluster.profile("worker"), 2, handler=answer),
        ThreadPoolExecutor(1) as pool,
    ):
        job = job_of(client, "job", 2, aggregate=th.Collect(), quorum=1, deadline=120)
        striking, rounds = pool.submit(strike), {}
        for seal in job.map(inputs(), window=4):
            rounds[seal.key] = seal.round
            sealed.release()
        striking.result()
        monkeypatch.setenv(VARIABLE, str(tmp_path / "fresh"))
        assert sorted(rounds.values()) == list(range(1, len(rounds) + 1))
        for key, number in rounds.items():
            expected = {"saw": digest(noise(int(key[1:]), SIZE)), "made": noise(key, SIZE)}
            assert [each.item for each in job.seal(number).load()] == [expected] * 2


def test_with_a_folder_and_tls(tmp_path, monkeypatch):
    with LocalCluster(tmp_path / "cluster", shards=1, gateways=1, tls=True, store=BESIDE_NODES) as cluster:

        def kill_stores():
            for name in cluster.names:
                os.kill(cluster.pids(name)["store"], signal.SIGKILL)

        def restart(*names):
            for name in names:
                cluster.restart(name)
            cluster.wait()

        faults = [
            kill_stores,
            *(partial(restart, name) for name in cluster.names),
            partial(restart, *cluster.names),
        ]
        check_through(faults, cluster, monkeypatch, tmp_path)


def test_with_s3(tmp_path, monkeypatch, s3):
    with LocalCluster(tmp_path / "cluster", shards=1, gateways=1, store=s3.url) as cluster:
        check_through([lambda: (s3.kill(), s3.start()), lambda: None], cluster, monkeypatch, tmp_path)
