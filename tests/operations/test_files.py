import asyncio
import fcntl
import os
import shutil

import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.config.init import init_cluster
from tallyhouse.config.node import load_node
from tallyhouse.node import sweep
from tests.operations.helpers import fleet, is_ready, job_of, restored, run, status_of
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow


def test_a_replicas_files_go_only_once_the_catalog_and_its_process_have_let_go(tmp_path, monkeypatch):
    monkeypatch.setattr(sweep, "SWEEP_S", 0.01)
    init_cluster(tmp_path, {name: f"{name}.test:7000" for name in "abcd"})
    config = load_node(tmp_path / "a")
    first = config.view()
    assert "a" in first.groups[1] and "a" not in first.groups[2]

    def stored():
        with pytest.raises(TimeoutError):
            asyncio.run(asyncio.wait_for(sweep.keep_sweeping(config), 0.1))
        return [group for group in (1, 2) if any(path.exists() for path in config.files(group))]

    for group in 1, 2:
        config.log(group).mkdir()
        config.history(group).mkdir(parents=True)
    assert stored() == [1, 2]
    moved = replace(first, version=1, groups=[first.groups[0], list("bcd"), *first.groups[2:]])
    config.save_view(replace(moved, retiring={1: ["a"]}))
    assert stored() == [1]
    replica = os.open(config.log(1), os.O_RDONLY)
    fcntl.flock(replica, fcntl.LOCK_EX)
    config.save_view(moved)
    assert stored() == [1]
    os.close(replica)
    assert stored() == [] and not (config.data / "discarded").exists()


def test_history_that_every_replica_lost_is_given_up_only_on_command(cluster, tmp_path):
    with th.connect() as client:
        job_of(client, "j", 1, deadline=0.05).submit(0).result(10)
    run("backup", tmp_path / "backup")
    cluster.stop()
    # A restored log starts at a snapshot, so that no replay can write the history again.
    with restored(tmp_path / "backup", tmp_path / "new") as new:
        for name in new.names:
            shutil.rmtree(new.config(name).data / "history")
        new.start()
        eventually(lambda: all("--accept-data-loss" in str(n["alarms"]) for n in status_of(new)["nodes"]))
        assert not is_ready(new, "x")
        with th.connect(new.profile(), timeout=1) as client, pytest.raises(TimeoutError):
            client.job("j").seal(1, timeout=1)
        assert "groups 1." in run("recover", "--accept-data-loss", "--profile", new.profile("admin"))
        eventually(lambda: all(is_ready(new, name) for name in new.names))
        with th.connect(new.profile()) as client:
            with pytest.raises(th.Expired):
                client.job("j").seal(1)
            with fleet(new.profile("worker"), 1):  # a restored job waits for its workers
                assert client.job("j").submit(0).result(10).round == 2
