"""Under load, six nodes in three zones lose each zone in turn, and a node is replaced within its zone."""

import time
from contextlib import ExitStack

import pytest

from tallyhouse.model.view import CATALOG
from tests.cli.test_admin import add, run, serving, wait_for_status
from tests.promises import faults, report
from tests.promises.fleet import question
from tests.promises.trial import Trial
from tests.web.api import until

pytestmark = [pytest.mark.slow, pytest.mark.timeout(300)]

ZONES = dict(zip("abcdef", "xyzzxy", strict=True))
JOB = {"aggregate": "sum", "fanout": 20, "deadline": 1, "every": 0.5, "late": "carry"}
JOBS = {f"job-{number}": JOB | {"input": question("q", work_s=0.1)} for number in range(6)}
LOST_S = 3  # past any open round's deadline and its second of grace


def is_spread(status):
    """Each node has its three shards' replicas, and no others are left."""
    held = [sum(replica["group"] > 0 for replica in node["replicas"]) for node in status["nodes"]]
    return serving(ZONES)(status) and held == [3] * 6


def lose_each_zone(trial):
    for zone in "xyz":
        nodes = [node for node in ZONES if ZONES[node] == zone]
        with trial.fault("kill a zone", nodes):
            for node in nodes:
                trial.cluster.kill(node)
            time.sleep(LOST_S)
            assert len(trial.client.jobs()) == len(JOBS)
            trial.cluster.start(wait=False)


def test_three_nodes_that_grew_to_six_keep_every_promise_through_the_loss_of_any_zone(tmp_path):
    first = {node: ZONES[node] for node in "abc"}
    with Trial(tmp_path, JOBS, [30, 30], shards=None, zones=first) as trial, ExitStack() as stack:
        for node in "def":
            add(trial.cluster, stack, node, "--zone", ZONES[node])
        assert not wait_for_status(trial.cluster, is_spread)["zone_majorities"]
        assert "Zones: x (a, e); y (b, f); z (c, d)" in run("status", "--profile", trial.cluster.profile())
        lose_each_zone(trial)
        record = trial.finish()
    assert len(record.seals) > len(JOBS) * 3 * LOST_S / JOB["every"]
    assert not report.broken(record)


def test_a_node_that_is_cut_off_for_too_long_is_replaced_within_its_zone_and_then_returns(tmp_path):
    zones = {node: ZONES[node] for node in "abcd"}
    with Trial(tmp_path, JOBS, [30, 30], zones=zones, proxies=True) as trial:
        near, far, admin = (
            trial.cluster.config("a"),
            trial.cluster.config("c"),
            trial.cluster.profile("admin"),
        )
        assert near.view().groups == [list("abc"), list("abc"), list("dba")]
        run("cluster", "set", "--replace-after", "2s", "--profile", admin)
        with trial.fault("isolate", ["c"], front=False, cut_off=True):
            trial.network.cut(faults.both_ways(trial, "c"))
            until(lambda: not any("c" in near.view().holders(group) for group in range(3)), 60)
            assert [sorted(nodes) for nodes in near.view().groups] == [list("abd")] * 3
            assert far.log(CATALOG).exists()
            trial.network.cut([])
        until(lambda: "c" in (view := near.view()).groups[1] + view.groups[2] and not view.retiring, 60)
        until(lambda: not far.log(CATALOG).exists())
        trial.wait_until_healed("the return")
        assert "after 2 s" in run("status", "--profile", admin)
        record = trial.finish()
    assert not report.broken(record)
