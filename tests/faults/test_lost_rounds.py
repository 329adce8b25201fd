"""Drivers that are waiting for rounds which a forced recovery loses."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

import tallyhouse as th
from tallyhouse.node.local import LocalCluster
from tests.cli.test_admin import run, serving, wait_for_status
from tests.faults.rig import until
from tests.operations.helpers import fleet

pytestmark = pytest.mark.slow

JOB = {"handler": "h", "aggregate": th.Sum(), "fanout": 1, "deadline": 5}


def is_stopped(status):
    """Both groups, on every node."""
    return all(sum("stopped" in why for why in node["waiting"]) == 2 for node in status["nodes"])


def test_no_driver_takes_another_inputs_seal_for_that_of_its_lost_round(tmp_path):
    with (
        LocalCluster(tmp_path, shards=1, gateways=1) as cluster,
        fleet(cluster.profile("worker"), 4),
        th.connect(cluster.profile()) as client,
    ):
        wait_for_status(cluster, serving("abc"))
        client.wait_for_workers(4, timeout=30)
        job = client.job("essays", **JOB)
        job.pause()
        cluster.kill("b")
        job.pause()  # which c must now confirm, so it has the job
        cluster.restart("b")
        wait_for_status(cluster, serving("abc"))
        cluster.kill("c")
        keyed, unkeyed = job.submit(1, key="lost"), job.submit(2)
        pool = ThreadPoolExecutor(1)
        mapped = pool.submit(lambda: [(seal.key, seal.value) for seal in job.map({"x": 3, "y": 4, "z": 5})])
        pool.shutdown(wait=False)
        until(lambda: job.info().submitted == 5, 30)
        for name in "ab":
            cluster.kill(name)
        for name in "ab":
            shutil.rmtree(cluster.config(name).data)
        for name in "abc":
            cluster.restart(name)
        wait_for_status(cluster, is_stopped)
        run("recover", "--accept-data-loss", "--profile", cluster.profile("admin"))
        job.submit(100, key="other"), job.submit(200), job.submit(300, key="third")
        job.resume()
        for lost in keyed, unkeyed:
            with pytest.raises(th.Conflict, match="lost in a forced recovery"):
                lost.result(30)
        assert mapped.result(30) == [("x", 3), ("y", 4), ("z", 5)]
