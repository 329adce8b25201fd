"""Dead nodes that a forced recovery went on without are not taken for the other side of a split."""

import pytest

import tallyhouse as th
from tallyhouse.node.local import LocalCluster
from tests.cli.test_admin import serving, wait_for_status
from tests.client.conftest import Crew
from tests.faults.rig import until
from tests.faults.test_lost_nodes import admin, recover


async def answer(task, number):
    return 1


@pytest.mark.slow
def test_the_count_is_known_and_rounds_wait_for_nobody(tmp_path):
    with LocalCluster(tmp_path, nodes=4, gateways=1) as cluster, th.connect(cluster.profile()) as client:
        wait_for_status(cluster, serving("abcd"))
        catalog = cluster.config("a").view().groups[0]
        for name in catalog[-1], *set("abcd").difference(catalog):
            cluster.kill(name)
        until(lambda: "--accept-data-loss" in admin(cluster, "status"))
        recover(cluster)
        crew = Crew(cluster, client)
        try:
            crew.hire(answer, 4)
            seal = crew.job(th.Sum(), fanout=6, deadline=20).submit(0).result(30)
            assert (seal.status, seal.record.closed_by, seal.record.unoffered) == ("complete", "quorum", 2)
            assert client.wait_for_workers(4, timeout=10).count == 4
        finally:
            crew.dismiss()
