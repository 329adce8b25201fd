"""A forced recovery does not give up a replica that only fails to start."""

import pytest

from tallyhouse.node.local import LocalCluster
from tests.operations.helpers import run
from tests.worker.hosts import eventually


@pytest.mark.slow
def test_recover_refuses_while_a_running_nodes_replica_does_not_answer(tmp_path):
    with LocalCluster(tmp_path, shards=1, gateways=1) as cluster:
        for name in "ab":
            cluster.kill(name)
            log = cluster.folder(name) / "data" / "group-1"
            log.rename(tmp_path / f"log-{name}")
            log.touch()
            cluster.restart(name)
        for name in "ab":
            eventually(lambda name=name: cluster.log(name).read_text().count("started replica-1") > 3, 60)
        words = "recover", "--accept-data-loss", "--profile", cluster.profile("admin")
        assert "replica of group 1 does not answer" in run(*words, status=1)
        assert "Group 1 goes on without a, b" in run(*words, "--without", "a", "--without", "b")
