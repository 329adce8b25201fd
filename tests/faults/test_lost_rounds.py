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


@pytest.fixture
def doomed(tmp_path):
    """A paused job whose next inputs reach only nodes a and b."""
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
        yield cluster, job


def recover_from_c(cluster):
    for name in "ab":
        cluster.kill(name)
    for name in "ab":
        shutil.rmtree(cluster.config(name).data)
    for name in "abc":
        cluster.restart(name)
    wait_for_status(cluster, is_stopped)
    run("recover", "--accept-data-loss", "--profile", cluster.profile("admin"))


def in_background(work):
    pool = ThreadPoolExecutor(1)
    future = pool.submit(work)
    pool.shutdown(wait=False)
    return future


def test_no_driver_takes_another_inputs_seal_for_that_of_its_lost_round(doomed):
    cluster, job = doomed
    keyed, unkeyed = job.submit(1, key="lost"), job.submit(2)
    mapped = in_background(lambda: [(seal.key, seal.value) for seal in job.map({"x": 3, "y": 4, "z": 5})])
    until(lambda: job.info().submitted == 5, 30)
    recover_from_c(cluster)
    job.submit(100, key="other"), job.submit(200), job.submit(300, key="third")
    job.resume()
    for lost in keyed, unkeyed:
        with pytest.raises(th.Conflict, match="lost in a forced recovery"):
            lost.result(30)
    assert mapped.result(30) == [("x", 3), ("y", 4), ("z", 5)]


def test_no_driver_takes_the_seal_of_its_key_with_another_input(doomed):
    cluster, job = doomed
    lost, same = job.submit(1, key="k"), job.submit(2, key="same")
    recover_from_c(cluster)
    new = job.submit(100, key="k")
    assert (new.round, job.submit(2, key="same").round) == (lost.round, same.round)
    job.resume()
    assert (new.result(30).value, same.result(30).value) == (100, 2)
    with pytest.raises(th.Conflict, match="lost in a forced recovery"):
        lost.result(30)
