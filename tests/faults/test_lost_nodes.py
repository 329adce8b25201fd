"""Forced recoveries and changes of nodes, when nodes are dead, cut off or out of date."""

import asyncio
import contextlib
import json
import shutil
import socket
import threading
from types import SimpleNamespace

import pytest

import tallyhouse as th
from tallyhouse.catalog.commands import Mark
from tallyhouse.cluster.mesh import Mesh
from tallyhouse.cluster.tasks import running
from tallyhouse.config.profile import load_profile, write_profile
from tallyhouse.model.view import CATALOG, FRONT_PORT, REPLICA_PORT
from tallyhouse.node.local import LocalCluster
from tallyhouse.node.ports import free_block
from tallyhouse.wire.frames import frame
from tallyhouse.wire.transport.link import CLOSE, encode
from tests.cli.test_admin import add, fleet, run, serving, wait_for_status
from tests.faults.rig import until
from tests.sim.system.clients import until_answered

pytestmark = pytest.mark.slow

JOB = {"handler": "h", "aggregate": th.Sum(), "fanout": 1, "deadline": 0.1}


@pytest.fixture
def cluster(cluster):
    wait_for_status(cluster, serving("abc"))
    return cluster


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


def admin(cluster, *words, status=0):
    return run(*words, "--profile", cluster.profile("admin"), status=status)


def recover(cluster, *options, status=0):
    return admin(cluster, "recover", "--accept-data-loss", *options, status=status)


def is_serving(cluster, names):
    nodes = json.loads(admin(cluster, "status", "--json"))["nodes"]
    return {node["name"] for node in nodes if node["state"] == "serving"} >= set(names)


def wipe(cluster, name):
    cluster.kill(name)
    shutil.rmtree(cluster.config(name).data)


def refuse(stack, where, why):
    """Listens as a node of another release does."""
    listener = stack.enter_context(socket.create_server(where))

    def serve():
        with contextlib.suppress(OSError):
            while peer := listener.accept()[0]:
                with contextlib.suppress(OSError), peer:
                    peer.settimeout(1)
                    peer.sendall(frame(CLOSE, encode(("ProtocolError", why))))
                    while peer.recv(4096):
                        pass

    threading.Thread(target=serve, daemon=True).start()
    stack.callback(listener.shutdown, socket.SHUT_RDWR)


def test_recover_through_a_cut_off_node_leaves_a_led_group_alone(cluster, stack):
    nowhere = stack.enter_context(contextlib.closing(free_block())).address
    settings, nodes = cluster.folder("c") / "node.toml", load_profile(cluster.profile()).nodes
    settings.write_text(settings.read_text().replace(nodes["a"], nowhere).replace(nodes["b"], nowhere))
    cluster.restart("c")
    with th.connect(node="a") as near, th.connect(node="c") as far:
        until(lambda: all(near.status().leaders) and not any(far.status().leaders))
        until(lambda: len(far.status().nodes[2].replicas) == 3)
    assert "nothing was done" in recover(cluster, "--node", "c")


def test_nodes_of_another_release_are_named_as_such_and_stop_a_recovery(cluster, stack):
    for name in "ab":
        cluster.kill(name)
    for name in "ab":
        for offset, why in [
            (FRONT_PORT, "incompatible versions"),
            (REPLICA_PORT, "a frame of 828,852,308 bytes is over the limit of 65,536"),
        ]:
            where = cluster.config(name).listen(offset)
            until(lambda where=where: is_free(where))
            refuse(stack, where, why)
    until(
        lambda: admin(cluster, "status", "--node", "c").count("waiting for a, b: incompatible versions") == 3,
        explain=lambda: admin(cluster, "status", "--node", "c"),
    )
    assert "--accept-data-loss" not in admin(cluster, "status", "--node", "c")
    assert "node a is running" in recover(cluster, "--node", "c", status=1)
    assert "without a, b" in recover(cluster, "--without", "a", "--without", "b")


def is_free(where):
    with contextlib.suppress(OSError), socket.create_server(where):
        return True
    return False


def test_a_node_that_returns_after_a_recovery_imposes_only_its_revocations(cluster, tmp_path):
    cluster.kill("a")
    for number in range(4):
        admin(cluster, "token", "issue", "reader", "--id", f"t{number}")
        admin(cluster, "token", "revoke", f"t{number}")
    admin(cluster, "token", "issue", "reader", "--id", "lost", "--out", tmp_path / "lost.toml")
    with th.connect() as client:
        lost_id = client.job("lost", **JOB).id
    until(lambda: len(cluster.config("b").view().revoked) == 4)
    cluster.kill("b")
    wipe(cluster, "c")
    for name in "ac":
        cluster.restart(name)
    until(lambda: admin(cluster, "status").count("--accept-data-loss") >= 3)
    assert "Group 0 goes on without b." in recover(cluster)
    until(lambda: is_serving(cluster, "ac"))
    with th.connect(tmp_path / "lost.toml"):
        until(lambda: "lost" in admin(cluster, "token", "list"))
    admin(cluster, "token", "revoke", "lost")
    cluster.restart("b")
    revoked = ["lost", "t0", "t1", "t2", "t3"]
    until(lambda: all(sorted(cluster.config(name).view().revoked) == revoked for name in "abc"))
    wait_for_status(cluster, serving("abc"))
    with th.connect() as client:
        assert client.job("new", **JOB).id > lost_id


def test_a_job_that_outlives_the_catalog_keeps_its_name_and_its_first_definition(cluster):
    with th.connect() as client:
        job = client.job("j", **JOB)
        job.update(fanout=2)
        for name in "abc":
            cluster.kill(name)
        for name in "abc":
            shutil.rmtree(cluster.config(name).log(0))
            cluster.restart(name)
        until(lambda: all((leaders := client.status().leaders)[1:]) and not leaders[0])
        until(lambda: admin(cluster, "status").count("--accept-data-loss") == 3)
        assert "Recovering groups 0." in recover(cluster)
        until(lambda: client.status().leaders[0])
        assert client.job("j", **JOB).id == job.id
        job.delete()
        assert client.job("j", **JOB).id > job.id


async def hide(cluster, job):
    """As a recovery does that loses its name."""
    mesh = Mesh(cluster.config("a"), "front")
    async with running(mesh.run()):
        async with asyncio.timeout(10):  # a new cluster's leader may change meanwhile
            await until_answered(mesh.call, CATALOG, Mark(name=job.name, job=job.id, event="gone"))


def test_a_job_that_the_catalog_has_yet_to_list_again_is_deleted(cluster):
    with th.connect() as client:
        job = client.job("j", **JOB)
        asyncio.run(hide(cluster, job))
        job.delete()
        assert client.jobs() == []
        job.delete()


def test_a_job_whose_name_was_taken_while_its_shard_was_away_is_kept_under_another(cluster):
    def take_its_name():
        """Within a second of any election, the catalog lists the old job again."""
        asyncio.run(hide(cluster, old))
        job = client.job("j", **JOB)
        return job.id != old.id and job

    with th.connect() as client:
        old = client.job("j", **JOB)
        seal = old.submit(1).result(20)
        new = until(take_its_name)
        for name in "abc":
            cluster.kill(name)
        for name in "abc":
            shutil.rmtree(cluster.config(name).log(0))
            cluster.restart(name)
        until(lambda: admin(cluster, "status").count("--accept-data-loss") == 3)
        recover(cluster)
        until(lambda: {job.name: job.id for job in client.jobs()} == {"j": new.id, f"j~{old.id}": old.id})
        assert until(lambda: attach(client, f"j~{old.id}")).seal(1).digest == seal.digest
        old.delete()
        assert [job.id for job in client.jobs()] == [new.id]


def attach(client, name):
    with contextlib.suppress(th.NotFound):
        return client.job(name)


def test_a_node_that_has_left_takes_no_workers(cluster, stack, tmp_path):
    add(cluster, stack, "g", "--gateway-only")
    profile = load_profile(cluster.profile("worker"))
    write_profile(tmp_path / "worker.toml", profile)
    wait_for_status(cluster, serving("abcg"))
    run("node", "remove", cluster.dir, "g", "--timeout", 60)
    until(lambda: "g" not in cluster.config("g").view().nodes)
    with fleet(SimpleNamespace(profile=lambda role: tmp_path / "worker.toml"), 40):
        status = wait_for_status(cluster, lambda status: status["live"]["count"] == 40)
    assert not status["live"]["nodes"].get("g")


def test_the_last_node_grows_back_to_three(cluster, stack):
    for name in "bc":
        cluster.kill(name)
    until(lambda: admin(cluster, "status").count("--accept-data-loss") == 3)
    recover(cluster)
    for name in "de":
        add(cluster, stack, name)
    for name in "bc":
        run("node", "remove", cluster.dir, name, "--timeout", 60)
    wait_for_status(cluster, lambda status: serving("ade")(status) and status["live"]["count"] == 0)


def test_a_node_is_replaced_while_another_is_down(tmp_path, stack):
    cluster = stack.enter_context(LocalCluster(tmp_path, nodes=5, shards=1, gateways=1))
    for name in "de":
        cluster.kill(name)
    run("node", "add", cluster.dir, f"f={stack.enter_context(contextlib.closing(free_block())).address}")
    assert "node f is unreachable" in run("node", "remove", cluster.dir, "d", "--timeout", 1, status=1)
    add(cluster, stack, "g")
    assert "has left" in run("node", "remove", cluster.dir, "d", "--timeout", 60)


def test_a_name_is_used_again_and_an_empty_disk_finds_a_catalog_of_strangers(tmp_path, stack):
    cluster = stack.enter_context(LocalCluster(tmp_path, shards=1, gateways=1))
    for old, new in "ad", "ba":
        add(cluster, stack, new)
        run("node", "remove", cluster.dir, old, "--timeout", 60)
        cluster.kill(old)
        shutil.rmtree(cluster.config(old).marks)
        shutil.rmtree(cluster.folder(old))
        cluster.names.remove(old)
    wipe(cluster, "c")
    cluster.restart("c")
    wait_for_status(cluster, serving("acd"))
    for is_upgrade in False, True:  # a power cut, after which the catalog has no leader without c
        for config in map(cluster.config, "acd"):
            cluster.kill(config.name)
            shutil.rmtree(config.marks)
            if is_upgrade:  # which puts its view on trial
                (config.data / f"cluster-{config.cluster}").unlink()
        wipe(cluster, "c")
        cluster.start(wait=False)
        wait_for_status(cluster, serving("acd"))
    until(lambda: all(cluster.config(name).requires_checksum for name in "acd"))


def test_a_new_shard_whose_founder_never_comes_is_founded_by_the_others(tmp_path, stack):
    cluster = stack.enter_context(LocalCluster(tmp_path, gateways=1))
    block = stack.enter_context(contextlib.closing(free_block()))
    run("node", "add", cluster.dir, f"d={block.address}", "--gateways", 1)
    cluster.names.append("d")
    stack.callback(shutil.rmtree, cluster.config("d").marks, ignore_errors=True)
    (cluster.config("d").data / ".found-4.new").mkdir()  # so that it cannot take up its part
    cluster.restart("d")
    until(lambda: cluster.config("a").view().founding)
    cluster.kill("d")
    until(lambda: is_serving(cluster, "abc"))
    admin(cluster, "backup", tmp_path / "meanwhile.thb")
    admin(cluster, "backup", tmp_path / "meanwhile.thb", "--check")
    run("node", "remove", cluster.dir, "d", "--timeout", 60)
    wait_for_status(cluster, lambda status: serving("abc")(status) and all(status["leaders"]))
    assert len(cluster.config("a").view().groups) == 5
