"""What a process makes of the revocations that a shard's replica tells it of."""

import pytest
from msgspec.structs import replace

from tallyhouse.cluster.mesh import Mesh
from tallyhouse.config.init import init_cluster
from tallyhouse.config.node import load_node
from tallyhouse.wire.mesh import Revoked
from tallyhouse.wire.transport.link import Greeting


class FromShard:
    greeting = Greeting(token="", group=1)


@pytest.fixture
def mesh(tmp_path):
    init_cluster(tmp_path / "cluster", {"a": "127.0.0.1:7000"})
    mesh = Mesh(load_node(tmp_path / "cluster/a"), "front")
    mesh._redial = lambda: None
    mesh.learn(replace(mesh.view, version=3, revoked=["early"]))
    return mesh


def test_they_outlast_older_views_and_a_recovery_that_lost_them(mesh):
    told, view = [], mesh.view
    mesh.on_view = lambda view: told.append((view.version, view.revoked))
    for _ in range(2):
        mesh.notice(FromShard, Revoked({"late": 9}))
    assert mesh.revocations() == {"early": 3, "late": 9}
    mesh.learn(replace(view, version=5))
    mesh.learn(replace(view, version=1 << 50))  # of a forced recovery, which lost it
    assert told == [(3, ["early", "late"]), (5, ["early", "late"]), (1 << 50, ["early", "late"])]
