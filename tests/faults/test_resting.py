"""A cluster with nothing to do wakes seldom, and still copes with a frozen leader."""

import time

import psutil
import pytest

import tallyhouse as th
from tallyhouse.node.local import LocalCluster
from tests.faults.rig import SHARD, until

pytestmark = pytest.mark.slow

WAKE_UPS = 140  # a second, for each node; it is about 70 at rest, and 240 with a round open


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path, shards=1, gateways=1) as cluster:
        yield cluster


def wake_ups(cluster):
    processes = [psutil.Process(pid) for name in cluster.names for pid in cluster.pids(name).values()]
    before, began = sum(each.num_ctx_switches().voluntary for each in processes), time.monotonic()
    time.sleep(1)
    after = sum(each.num_ctx_switches().voluntary for each in processes)
    return (after - before) / (time.monotonic() - began) / len(cluster.names)


def test_a_resting_cluster_replaces_a_frozen_leader_and_rests_again(cluster):
    with th.connect(cluster.profile("admin"), timeout=30) as client:
        job = client.job("j", handler="nobody", aggregate=th.Sum(), fanout=1, deadline=0.2)
        leader = until(lambda: client.status().leaders[SHARD])
        until(lambda: wake_ups(cluster) < WAKE_UPS)
        cluster.pause(leader)
        assert job.submit(0).result(timeout=30).status == "short"
        assert client.status().leaders[SHARD] != leader
        cluster.resume(leader)
        until(lambda: wake_ups(cluster) < WAKE_UPS)
        assert client.live().count == 0


def test_a_shard_does_not_rest_while_a_round_is_open(cluster):
    with th.connect(cluster.profile("admin"), timeout=30) as client:
        job = client.job("j", handler="nobody", aggregate=th.Sum(), fanout=1, deadline=60, close="deadline")
        until(lambda: wake_ups(cluster) < WAKE_UPS)
        job.submit(0)
        time.sleep(3)
        until(lambda: wake_ups(cluster) > WAKE_UPS)
