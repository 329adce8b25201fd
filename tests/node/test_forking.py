"""The tests' quick way to start nodes must show all that a user's way does."""

import shutil
import signal

import psutil
import pytest

from tallyhouse.errors import Unavailable
from tallyhouse.node.local import LocalCluster
from tests.node import forking

pytestmark = pytest.mark.slow


def is_forked(cluster, name):
    return forking.__file__ in psutil.Process(cluster.pids(name)["supervisor"]).cmdline()


def test_nodes_are_forked_from_different_processes_until_they_restart(cluster):
    supervisors = [psutil.Process(cluster.pids(name)["supervisor"]) for name in cluster.names]
    assert all(is_forked(cluster, name) for name in cluster.names)
    assert len({each.parent().ppid() for each in supervisors}) == 3
    assert cluster.terminate("a") == 0
    cluster.restart("b")
    assert not any(each.is_running() for each in supervisors[:2])
    cluster.wait()
    assert not is_forked(cluster, "b")
    supervisors[2].kill()
    assert cluster._nodes["c"].process.wait(60) == -signal.SIGKILL


def test_a_node_with_an_environment_of_its_own_starts_afresh(monkeypatch):
    monkeypatch.setenv("PYTHONHASHSEED", "12345")
    with LocalCluster(nodes=1) as cluster:
        assert not is_forked(cluster, "a")


def test_a_node_that_cannot_start_says_why():
    cluster = LocalCluster(nodes=1)
    shutil.rmtree(data := cluster.config("a").data)
    data.write_text("a file, and no folder")
    with pytest.raises(Unavailable, match=r"exited with status 1: "), cluster:
        pass
