import asyncio
import errno
import json
import os
import resource
import signal
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, closing

import psutil
import pytest

from tallyhouse.cluster.mesh import Mesh
from tallyhouse.config.init import init_node
from tallyhouse.config.profile import load_profile
from tallyhouse.errors import Invalid, Unavailable
from tallyhouse.gateway.crowding import DIRECT_CONNECTIONS, FIRST_GATEWAYS
from tallyhouse.model.view import CATALOG, HTTP_PORT, WORKER_PORT
from tallyhouse.node import supervisor
from tallyhouse.node.local import LocalCluster
from tallyhouse.node.ports import free_block
from tallyhouse.wire.api import AddNode, RemoveNode
from tests.sim.system.clients import until_answered

pytestmark = pytest.mark.slow

PROCESSES = {
    "supervisor",
    "watcher",
    "porter",
    "front",
    "store",
    "gateway-0",
    *(f"replica-{n}" for n in range(3)),
}


def until(check, seconds=20):
    deadline = time.monotonic() + seconds
    while not check():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def gone(pid):
    try:
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_any_child_is_restarted_alone(cluster):
    until(lambda: cluster.pids("a").keys() == PROCESSES)
    for name in sorted(PROCESSES - {"supervisor"}):
        before = cluster.pids("a")
        os.kill(before[name], signal.SIGKILL)
        until(lambda: cluster.pids("a").get(name) not in (None, before[name]))  # noqa: B023
        assert cluster.pids("a") | {name: before[name]} == before
    cluster.wait()


def test_a_crowd_of_connections_starts_the_rest_of_a_nodes_gateways():
    def gateways():
        return sum(name.startswith("gateway") for name in cluster.pids("a"))

    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    with LocalCluster(nodes=1) as cluster, ExitStack() as crowd:
        config = cluster.config("a")
        if config.gateways <= FIRST_GATEWAYS:
            pytest.skip("it has cores for no more")
        until(lambda: gateways() == FIRST_GATEWAYS)
        for _ in range(FIRST_GATEWAYS * DIRECT_CONNECTIONS + 50):
            crowd.enter_context(socket.create_connection(config.listen(WORKER_PORT)))
        until(lambda: gateways() == config.gateways)


def test_children_share_the_group_and_die_with_the_supervisor(cluster):
    pids = cluster.pids("b")
    assert {os.getpgid(pid) for pid in pids.values()} == {pids["supervisor"]}
    os.kill(pids["supervisor"], signal.SIGKILL)
    until(lambda: all(map(gone, pids.values())))
    cluster.restart("b")
    cluster.wait()


def test_sigterm_stops_gateways_then_replicas_then_the_front(cluster):
    assert cluster.terminate("a") == 0
    lines = [json.loads(line) for line in cluster.log("a").read_text().splitlines()]
    exits = [line for line in lines if line["process"] == "supervisor" and "status" in line]
    kinds = [line["message"].split()[0].partition("-")[0] for line in exits]
    assert kinds == ["gateway", "replica", "replica", "replica", "porter", "front", "store", "watcher"]
    assert {line["status"] for line in exits} == {0} and {line["node"] for line in lines} == {"a"}


def test_a_folder_is_served_once(cluster):
    command = [sys.executable, "-m", "tallyhouse", "serve", cluster.folder("a")]
    second = subprocess.run(command, capture_output=True, text=True)
    assert second.returncode == 1 and "already serving" in second.stderr


def test_a_taken_port_is_a_clear_exit():
    cluster = LocalCluster()
    host, port = cluster.config("b").listen(10)
    refusal = pytest.raises(Unavailable, match=f"node b exited with status 1: .* listen on {host}:{port}")
    with socket.create_server((host, port)), refusal, cluster:
        pass


@pytest.mark.parametrize(("nodes", "tls"), [(1, False), (5, True)])
def test_stopping_leaves_nothing(nodes, tls):
    with LocalCluster(nodes=nodes, tls=tls, shards=1, gateways=1) as cluster:
        pids = [pid for name in cluster.names for pid in cluster.pids(name).values()]
        marks = cluster.config("a").marks
        assert marks.is_dir()
    until(lambda: all(map(gone, pids)))
    assert not marks.exists() and not cluster.dir.exists()


def test_even_a_paused_node_dies_with_its_owner(tmp_path, keep_ports):
    script = """if True:
        import sys
        from tallyhouse.testing import LocalCluster
        with LocalCluster(sys.argv[1], shards=1, gateways=1) as cluster:
            cluster.pause("a")
            print(*(pid for name in cluster.names for pid in cluster.pids(name).values()), flush=True)
            input()
    """
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", script, tmp_path], **pipes) as owner:
        pids = [int(word) for word in owner.stdout.readline().split()]
        keep_ports(load_profile(tmp_path / "admin.toml"))
        owner.kill()
    assert len(pids) > 12
    until(lambda: all(map(gone, pids)))
    LocalCluster(tmp_path).stop()


@pytest.fixture
def growing(tmp_path):
    """It was given no number of shards, so a new node brings one."""
    with LocalCluster(tmp_path, gateways=1) as cluster:
        yield cluster


def test_replicas_follow_the_view_as_a_node_joins_and_leaves(growing):
    cluster = growing

    async def ask(call):
        mesh = Mesh(cluster.config("a"), "front")
        following = asyncio.create_task(mesh.run())
        async with asyncio.timeout(5):  # a new cluster's leader may change meanwhile
            await until_answered(mesh.call, CATALOG, call)
        following.cancel()

    def settled(nodes, groups):
        view = cluster.config("a").view()
        if (len(view.nodes), len(view.groups), view.founding, view.retiring) != (nodes, groups, [], {}):
            return False
        return all(
            (f"replica-{group}" in cluster.pids(name)) == (name in holders)
            for name in cluster.names
            for group, holders in enumerate(view.groups)
        )

    with closing(free_block()) as block:
        folder = init_node(cluster.dir, cluster.config("a").view(), "d", block.address, gateways=1)
        settings = folder / "node.toml"
        settings.write_text(f'marks = "marks"\n{settings.read_text()}')
        cluster.names.append("d")
        asyncio.run(ask(AddNode(name="d", address=block.address)))
        cluster.restart("d")
        until(lambda: settled(nodes=4, groups=5))
        assert not list(cluster.dir.glob("*/data/found-*"))
        asyncio.run(ask(RemoveNode(name="d")))
        until(lambda: settled(nodes=3, groups=5), 40)
        until(lambda: not [*folder.glob("data/group-*"), *folder.glob("data/history/*")])


def test_a_local_cluster_is_ready_only_when_its_ports_accept_together(tmp_path, monkeypatch):
    with LocalCluster(tmp_path, nodes=1, shards=1, gateways=1) as cluster:
        http, workers = (cluster.config("a").listen(offset) for offset in (HTTP_PORT, WORKER_PORT))
        tries = []

        async def accepts(where):
            tries.append(where)
            return {http: tries.count(http) > 1, workers: tries.count(workers) != 2}.get(where, True)

        monkeypatch.setattr("tallyhouse.node.local._accepts", accepts)
        cluster.wait()
        assert tries.count(http) == tries.count(workers) == 3


def test_a_node_with_no_replica_yet_does_not_start_on_a_full_disk(tmp_path, monkeypatch):
    def fsync(file):
        raise OSError(errno.ENOSPC, "No space left on device")

    cluster = LocalCluster(tmp_path / "cluster", nodes=4, shards=1)
    try:
        monkeypatch.setattr(supervisor, "_groups", lambda config: [])
        monkeypatch.setattr(os, "fsync", fsync)
        with pytest.raises(Invalid, match="No space left"):
            supervisor._prepare(cluster.config("d"))
    finally:
        cluster.stop()
