"""Clusters that 0.5.0 spoilt open whole. `make_spoilt_sample.py` says how each was made."""

import shutil
import tarfile
from pathlib import Path

import pytest
from msgspec.msgpack import decode

import tallyhouse as th
from tests.operations.helpers import run
from tests.upgrade import summary
from tests.upgrade.test_from_releases import started
from tests.worker.hosts import eventually, serving

WAIT_S = 90

pytestmark = pytest.mark.slow


def check_whole(cluster, expected):
    def is_well():
        status = client.status()
        return all(status.leaders) and all(n.state == "serving" and not n.alarms for n in status.nodes)

    with th.connect(cluster.profile("admin"), timeout=WAIT_S) as client:
        for _ in range(2):  # a replica finds that it differs only once there is a new entry
            client.jobs()
            eventually(is_well, WAIT_S)
    for node in cluster.names:
        with th.connect(cluster.profile(), node=node, timeout=WAIT_S) as client:
            for name, seals in expected["seals"].items():
                job = client.job(name)
                assert summary.seals_of(job, len(seals)) == seals
                latest = {seal["key"]: seal["round"] for seal in seals if seal["key"] not in expected["told"]}
                assert {key: job.seal(key=key).round for key in latest} == latest


def check_inputs_keep_their_keys(cluster, told):
    async def work(task):
        return f"grade of {task.key}"

    worker = th.Worker(cluster.profile("worker"))
    worker.handler("work", version="v2")(work)
    with serving(worker), th.connect(cluster.profile(), timeout=WAIT_S) as client:
        client.wait_for_workers(1, timeout=WAIT_S)
        job = client.job("waves")
        job.resume()
        for key, number in told.items():
            seal = job.submit(0, key=key, version="v2").result(WAIT_S)
            assert (seal.round, seal.key, seal.value.winner) == (number, key, f"grade of {key}")


@pytest.mark.parametrize("kind", ["crashing", "shifted", "renumbered", "stranded"])
def test_it_is_upgraded_and_every_replica_has_every_seal_and_key(kind, tmp_path):
    with tarfile.open(Path(__file__).with_name(f"72387eaa-{kind}.tar.xz")) as archive:
        archive.extractall(tmp_path)
    expected = decode((tmp_path / "expected.msgpack").read_bytes())
    with started(tmp_path / "cluster", has_rebooted=True) as cluster:
        check_whole(cluster, expected)
        check_inputs_keep_their_keys(cluster, expected["told"])
        assert "is whole" in run("backup", tmp_path / "backup", "--profile", cluster.profile("admin"))
        for name in cluster.names:
            cluster.kill(name)
        shutil.rmtree(cluster.folder("a") / "data" / "history")
        cluster.start()
        check_whole(cluster, expected)
