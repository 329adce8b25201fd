"""A node is added under the name of one that has left, which may come back or still be in node.toml."""

import contextlib
import shutil
import subprocess
import sys

import pytest

from tallyhouse.node.local import LocalCluster
from tallyhouse.node.ports import free_block
from tests.cli.test_admin import add, run, serving, wait_for_status
from tests.faults.rig import until

pytestmark = pytest.mark.slow


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def without_a(tmp_path, stack):
    """Node a has died and been removed. Its folder is now `old-a`."""
    cluster = stack.enter_context(LocalCluster(tmp_path / "dir", nodes=4, shards=1, gateways=1))
    wait_for_status(cluster, serving("abcd"))
    cluster.kill("a")
    run("node", "remove", cluster.dir, "a", "--timeout", 60)
    shutil.rmtree(cluster.config("a").marks)
    cluster.folder("a").rename(tmp_path / "old-a")
    cluster.names.remove("a")
    return cluster


def test_the_earlier_node_is_refused_when_it_starts_again(without_a, stack, tmp_path):
    add(without_a, stack, "a")
    wait_for_status(without_a, serving("abcd"))
    settings, log = tmp_path / "old-a" / "node.toml", tmp_path / "old-a.log"
    settings.write_text(f'marks = "marks"\n{settings.read_text()}')
    command = [sys.executable, "-m", "tallyhouse", "serve", str(settings.parent)]
    old = subprocess.Popen(command, stderr=stack.enter_context(log.open("w")))
    stack.callback(old.wait, 60)
    stack.callback(old.terminate)

    def is_refused(process):
        lines = [line for line in log.read_text().splitlines() if process in line]
        return any("it has left, and another node a was added" in line for line in lines)

    until(lambda: is_refused("gateway-0") and is_refused("replica-1"))
    wait_for_status(without_a, serving("abcd"))


def test_the_new_node_is_reached_though_the_settings_have_the_earlier_ones_later_address(without_a, stack):
    cluster, moved_to = without_a, stack.enter_context(contextlib.closing(free_block())).address
    for name in cluster.names:
        settings = cluster.folder(name) / "node.toml"
        settings.write_text(settings.read_text().replace(cluster.config(name).settings.nodes["a"], moved_to))
        cluster.restart(name)
    wait_for_status(cluster, serving("bcd"))
    add(cluster, stack, "a")
    run("node", "remove", cluster.dir, "b", "--timeout", 60)
    wait_for_status(cluster, serving("acd"))


def test_the_new_node_can_be_moved_to_the_earlier_ones_address(without_a, stack):
    cluster, former = without_a, without_a.config("b").settings.nodes["a"]
    add(cluster, stack, "a")
    run("node", "remove", cluster.dir, "b", "--timeout", 60)
    cluster.kill("a")
    present = cluster.config("a").settings.nodes["a"]
    for path in cluster.folder("a") / "node.toml", cluster.profile("admin"):
        path.write_text(path.read_text().replace(present, former))
    cluster.restart("a")
    cluster.kill("c")
    run("token", "issue", "reader", "--profile", cluster.profile("admin"))  # which a and d must both store
