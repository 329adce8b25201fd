"""Spend by seat, `meta` and timelines last through a refill and a restore."""

import shutil
import time

import pytest

import tallyhouse as th
from tallyhouse.node.local import LocalCluster
from tests.operations.helpers import fleet, job_of, restored, run
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow


async def paid(task):
    await task.spend(tokens=task.input)
    return task.input


def test_a_table_is_the_same_after_a_refill_and_a_restore(tmp_path):
    with LocalCluster(tmp_path / "old", shards=1, gateways=1) as old:
        with fleet(old.profile("worker"), 2, handler=paid), th.connect(old.profile(), timeout=60) as client:
            client.wait_for_workers(2, timeout=20)
            job = job_of(client, "paid", 2, quorum=1, deadline=60, keep_values=True, paused=True)
            job.enqueue({n: n for n in range(1, 21)}, meta={"run": "7"})
            time.sleep(0.2)
            job.resume()
            waited_s, table = job.seal(20).timeline().total, job.table(seats=True)
        assert sum(table["spend_tokens"].to_pylist()) == 420 and set(table["meta_run"].to_pylist()) == {"7"}
        old.kill("c")
        shutil.rmtree(old.config("c").data / "history")
        old.restart("c")
        eventually(lambda: is_whole(old), 90)
        with th.connect(old.profile(), node="c", timeout=60) as client:
            assert client.job("paid").table(seats=True) == table
        run("backup", tmp_path / "backup", "--profile", old.profile("admin"))
    with restored(tmp_path / "backup", tmp_path / "new") as new:
        new.start()
        with th.connect(new.profile(), timeout=60) as client:
            assert client.job("paid").table(seats=True) == table
            timeline = client.job("paid").seal(20).timeline()
            assert timeline.largest and timeline.total == pytest.approx(waited_s) and waited_s >= 0.2


def is_whole(cluster):
    with th.connect(cluster.profile("admin"), timeout=60) as client:
        [node] = [node for node in client.status().nodes if node.name == "c"]
    return len(node.replicas) == 2 and all(replica.whole for replica in node.replicas)
