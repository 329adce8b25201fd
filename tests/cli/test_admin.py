import asyncio
import contextlib
import json
import shutil
import threading
import time

import pytest
from click.testing import CliRunner

import tallyhouse as th
from tallyhouse.cli import main
from tallyhouse.node.local import LocalCluster
from tallyhouse.node.ports import free_block
from tests.web.api import until

pytestmark = pytest.mark.slow

JOB = {"handler": "one", "aggregate": th.Sum(), "fanout": 8, "deadline": 1, "every": 0.2, "input": 0}


def run(*arguments, status=0):
    result = CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == status, result.output
    return result.output


def wait_for_status(cluster, condition, timeout=60):
    deadline = time.monotonic() + timeout
    while not condition(status := json.loads(run("status", "--json", "--profile", cluster.profile("admin")))):
        assert time.monotonic() < deadline, status
        time.sleep(0.2)
    return status


def serving(names):
    return lambda status: {n["name"]: n["state"] for n in status["nodes"]} == dict.fromkeys(names, "serving")


def add(cluster, stack, name, *options):
    block = stack.enter_context(contextlib.closing(free_block()))
    run("node", "add", cluster.dir, f"{name}={block.address}", "--gateways", 1, *options)
    cluster.names.append(name)
    stack.callback(shutil.rmtree, cluster.config(name).marks, ignore_errors=True)
    stack.callback(cluster.kill, name)
    cluster.restart(name)


@contextlib.contextmanager
def fleet(cluster, count):
    workers = [th.Worker(cluster.profile("worker"), name=f"w{k}") for k in range(count)]
    stop = threading.Event()

    async def one(task):
        return 1

    async def serve():
        for worker in workers:
            worker.handler("one")(one)
        serving = asyncio.gather(*(worker.serve() for worker in workers))
        await asyncio.to_thread(stop.wait)
        serving.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await serving

    thread = threading.Thread(target=asyncio.run, args=(serve(),))
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def test_status_and_tokens(cluster, tmp_path):
    with fleet(cluster, 5), th.connect() as client:
        client.job("j", **JOB)
        status = wait_for_status(
            cluster, lambda s: serving("abc")(s) and all(s["leaders"]) and s["live"]["count"] == 5
        )
        assert sum(node["jobs_led"] for node in status["nodes"]) == 1
        assert status["live"]["age"] < 1
        until(lambda: "Live workers: 5" in run("status"))
    run("token", "issue", "reader", "--id", "ci", "--note", "[bold]nightly", "--out", tmp_path / "ci.toml")
    run("status", "--profile", tmp_path / "ci.toml")
    assert "role" in run("token", "list", "--profile", tmp_path / "ci.toml", status=1)
    assert "[bold]nightly" in run("token", "list")
    run("token", "revoke", "ci")
    tokens = {token["id"]: token["revoked"] for token in json.loads(run("token", "list", "--json"))}
    assert tokens == {"admin": False, "client": False, "worker": False, "ci": True}
    assert "cannot revoke itself" in run("token", "revoke", "admin", status=1)
    assert "add a node first" in run("node", "remove", cluster.dir, "a", status=1)
    assert "--accept-data-loss" in run("recover", status=1)
    assert "nothing was done" in run("recover", "--accept-data-loss")


def test_a_dead_node_is_replaced_and_a_gateway_only_node_comes_and_goes(cluster):
    with contextlib.ExitStack() as stack, th.connect() as client:
        job = client.job("j", **JOB | {"deadline": 0.1})
        first = job.seal(1, timeout=10)
        cluster.kill("a")
        add(cluster, stack, "g", "--gateway-only")
        add(cluster, stack, "d")
        run("node", "remove", cluster.dir, "a")
        status = wait_for_status(cluster, serving("bcdg"))
        assert [node["name"] for node in status["nodes"] if not node["replicas"]] == ["g"]
        for name in "dg":
            with th.connect(node=name) as pinned:
                assert pinned.job("j").seal(1).digest == first.digest
        run("node", "remove", cluster.dir, "g")
        wait_for_status(cluster, serving("bcd"))


def test_a_running_cluster_is_given_zones_and_status_names_one_with_a_majority(cluster):
    assert "Zone" not in run("status")
    assert "no node 'q'" in run("node", "zone", "q=x", status=1)
    assert "1 to 63 letters" in run("node", "zone", "a=x y", status=1)
    assert "a majority in one zone" in run("node", "zone", "a=x", "b=x", "c=y")
    wait_for_status(cluster, lambda status: status["zone_majorities"] == {"x": [0, 1, 2]})
    until(lambda: "Zone x holds a majority" in run("status"))
    with contextlib.ExitStack() as stack:
        add(cluster, stack, "d", "--zone", "z")
        wait_for_status(cluster, lambda status: serving("abcd")(status) and not status["zone_majorities"])
        assert "set the zone of node" in run("audit", "--json")


def test_a_forced_recovery_goes_on_from_the_last_node(cluster):
    with th.connect() as client:
        job = client.job("j", **JOB | {"deadline": 0.1})
        first = job.seal(1, timeout=10)
        job.seal(3, timeout=10)
        for name in "bc":
            cluster.kill(name)
            shutil.rmtree(cluster.config(name).data)
            cluster.restart(name)
        wait_for_status(cluster, lambda s: str(s["nodes"][0]["waiting"]).count("--accept-data-loss") == 3)
        assert "Recovering groups 0, 1, 2" in run("recover", "--accept-data-loss")
        wait_for_status(cluster, serving("abc"))
        assert client.job("j").seal(1).digest == first.digest
        job.seal(job.info().sealed + 2, timeout=10)


@pytest.mark.timed(alone=True)
@pytest.mark.timeout(240)
def test_three_nodes_grow_to_six_and_shrink_to_the_new_three(tmp_path):
    with (
        LocalCluster(tmp_path, gateways=1) as cluster,
        contextlib.ExitStack() as stack,
        fleet(cluster, 24),
        th.connect(cluster.profile()) as client,
    ):
        client.wait_for_workers(24, timeout=20)
        jobs = [client.job(f"old{k}", **JOB) for k in range(3)]
        for name in "def":
            add(cluster, stack, name)

        def even(status):
            held = [sum(replica["group"] > 0 for replica in node["replicas"]) for node in status["nodes"]]
            return serving("abcdef")(status) and held == [3] * 6 and len(set(status["leaders"][1:])) == 6

        wait_for_status(cluster, even)
        jobs += [client.job(f"new{k}", **JOB) for k in range(3)]
        assert sorted(job.info().shard for job in jobs) == [1, 2, 3, 4, 5, 6]
        digests = [job.seal(1, timeout=10).digest for job in jobs]
        for name in "abc":
            run("node", "remove", cluster.dir, name, "--no-wait")
        wait_for_status(cluster, serving("def"))
        for name in "abc":
            cluster.kill(name)
        wait_for_status(cluster, lambda status: status["live"]["count"] == 24)
        for job, digest in zip(jobs, digests, strict=True):
            job.close()
            seals = list(job.seals())
            assert [seal.round for seal in seals] == list(range(1, len(seals) + 1))
            assert seals[0].digest == digest and seals[0].contributors()
            assert all(seal.value == seal.fresh + seal.late for seal in seals)
            assert job.info().skipped == 0
