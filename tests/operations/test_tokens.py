"""A fleet's token is replaced while it works."""

import json
import tempfile
import threading
import time
from contextlib import ExitStack

import pytest

import tallyhouse as th
from tallyhouse.testing import LocalCluster
from tests.cli.test_admin import run
from tests.relay.rig import RelayProcess
from tests.worker.hosts import eventually, leader_of, serving

pytestmark = pytest.mark.slow


def listed(cluster):
    tokens = json.loads(run("token", "list", "--json", "--profile", cluster.profile("admin")))
    return {token["id"]: token for token in tokens}


def issue(cluster, role, id, *options):
    path = cluster.dir / f"{id}.toml"
    run("token", "issue", role, "--id", id, "--out", path, "--profile", cluster.profile("admin"), *options)
    return path


def is_refused(profile, node):
    try:
        th.connect(profile, node=node).close()
    except th.Unauthorized:
        return True
    return False


def test_a_token_expires_on_time_through_a_failover(tmp_path):
    with (
        LocalCluster(tmp_path, shards=1, gateways=1) as cluster,
        th.connect(cluster.profile("admin")) as admin,
    ):
        assert "give a time" in run(
            "token", "issue", "reader", "--ttl", "0s", "--profile", cluster.profile("admin"), status=1
        )
        issue(cluster, "reader", "long", "--ttl", "1d")
        began = time.monotonic()
        brief = issue(cluster, "reader", "brief", "--ttl", "4s")
        cluster.kill(leader_of(admin, 0))
        eventually(lambda: listed(cluster)["brief"]["revoked"], 60)
        assert time.monotonic() - began >= 4
        eventually(lambda: all(is_refused(brief, node) for node in cluster.names if cluster.running(node)))
        assert "has expired" in run("job", "list", "--profile", brief, status=1)
        assert "expired" in run("token", "list", "--profile", cluster.profile("admin"))
        long = listed(cluster)["long"]
        assert 86_000 < long["expires_in"] < 86_398 and not long["revoked"] and long["last_used"] is None


@pytest.mark.parametrize(("nodes", "is_relayed"), [(1, False), (3, True)])
def test_a_worker_keeps_its_task_when_its_profile_has_a_new_token(tmp_path, nodes, is_relayed):
    calls, may_end = [], threading.Event()

    def handler(task):
        calls.append(task.round)
        may_end.wait(60)
        return 1

    with ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster(tmp_path / "cluster", nodes=nodes, shards=1, gateways=1))
        client = stack.enter_context(th.connect(cluster.profile()))
        profile, socket = issue(cluster, "worker", "old"), None
        if is_relayed:
            socket = stack.enter_context(tempfile.TemporaryDirectory()) + "/relay"
            relay = stack.enter_context(RelayProcess(profile, socket, tmp_path / "relay.log"))
        worker = th.Worker(profile, relay=socket)
        worker.handler("h")(handler)
        (served,) = stack.enter_context(serving(worker))
        client.wait_for_workers(1, timeout=30)
        job = client.job("j", handler="h", aggregate=th.Sum(), fanout=1, deadline=60, attempts=1)
        round = job.submit("q")
        eventually(lambda: calls and listed(cluster)["old"]["last_used"], 30)

        issue(cluster, "worker", "new").replace(profile)
        run("token", "revoke", "old", "--profile", cluster.profile("admin"))
        eventually(lambda: listed(cluster)["new"]["last_used"], 30)
        may_end.set()
        assert (round.result().value, calls) == (1, [1])
        if is_relayed:
            eventually(lambda: relay.metric("linked") and relay.metric("standby"), 30)

        run("token", "revoke", "new", "--profile", cluster.profile("admin"))
        eventually(served.done, 30)
        assert isinstance(served.exception(), th.Unauthorized)
