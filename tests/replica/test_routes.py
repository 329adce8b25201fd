"""A leader's way to one gateway, whose own link works one way only."""

from types import SimpleNamespace

import pytest

from tallyhouse.replica import routes
from tallyhouse.wire.mesh import Probe, Reach, Update, ViaFollower
from tests.seats.bench import Bench

GATEWAY = 0, "a"


class Link:
    def __init__(self, role, node):
        self.greeting, self.heard, self.got = SimpleNamespace(role=role, node=node, index=0), 0.0, []
        self.send = self.got.append


@pytest.mark.parametrize("answers", [False, True])
def test_a_new_link_replaces_a_bridge_only_once_it_has_answered(monkeypatch, answers):
    """Each dial through a one-way cut ended a session that worked, until the gateway was given up."""
    bench = Bench()
    monkeypatch.setattr(routes, "monotonic", lambda: bench.now)
    mesh = SimpleNamespace(stalls=SimpleNamespace(extra_s=0.0))
    replica = SimpleNamespace(mesh=mesh, group=1, host=SimpleNamespace(poke=lambda: None))
    table = routes.Routes(replica, shard := bench.shards[1])
    follower, own = Link("replica", "c"), Link("gateway", "a")
    table.notice(follower, Reach([GATEWAY]))
    table.tend(shard.leader)
    table.notice(follower, follower.got.pop())
    table.opened(own)
    table.tend(shard.leader)
    table.notice(follower, ViaFollower(GATEWAY, probe := own.got.pop()))
    assert isinstance(probe, Probe)
    if answers:
        table.notice(own, probe)
    for _ in range(2 * answers):
        bench.now += 0.04
        table.tend(shard.leader)
    table.send(GATEWAY, update := Update((1, 1)))
    assert (update in own.got, ViaFollower(GATEWAY, update) in follower.got) == (answers, not answers)
