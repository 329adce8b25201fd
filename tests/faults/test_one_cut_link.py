"""A cut between a leader and one follower causes no election, so it lasts."""

import contextlib

import pytest

import tallyhouse as th
from tallyhouse.node.local import LocalCluster
from tests.cli.test_admin import serving, wait_for_status
from tests.promises.network import Network


@pytest.mark.slow
def test_a_node_that_is_cut_off_from_one_other_answers_for_every_job(tmp_path):
    cluster = LocalCluster(tmp_path, shards=3, gateways=1)
    with contextlib.closing(Network(cluster)) as network, cluster:
        wait_for_status(cluster, serving("abc"))
        with th.connect(cluster.profile()) as client:
            for name in "jkl":
                client.job(name, handler="h", aggregate=th.Sum(), fanout=1, deadline=0.1).submit(1).result(30)
        network.cut([("a", "b"), ("b", "a")])
        for number, node in enumerate("ab", 2):
            with th.connect(cluster.profile(), node=node, timeout=30) as pinned:
                for job in map(pinned.job, "jkl"):
                    assert job.seal(1, timeout=30).round == 1
                    assert job.submit(1).result(30).round == number
