import asyncio
from collections import Counter
from unittest.mock import Mock

from tallyhouse.catalog import layout
from tallyhouse.consensus.service import MemberStatus
from tallyhouse.front import steward
from tallyhouse.wire.calls import ReplicaStatus
from tests.catalog.test_layout import add, founded, settle


def test_a_spare_takes_over_from_a_joiner_that_stays_down(monkeypatch):
    view = layout.step(
        layout.remove(add(founded("abc", shards=1), "de"), "a"), set("abcd"), set(), {0, 1}, {}
    )
    assert view.joining == {0: ["d"], 1: ["d"]}
    minder = steward._Steward(Mock(), Mock())

    def step_at(now, up):
        monkeypatch.setattr(steward, "monotonic", lambda: now)
        return layout.step(view, set(up), set(), set(), {}, absent=minder._absent(view, set(up)))

    for now, up in (0, "abce"), (10, "abce"), (11, "abcde"), (12, "abce"), (25, "abce"):
        assert step_at(now, up) == view
    after = settle(step_at(28, "abce"), dead="d")
    assert after.groups == [list("ebc")] * 2 and "a" not in after.nodes


class Watched:
    """A steward that hears every node's gateways, and has links to all replicas but the `broken` nodes'."""

    def __init__(self, monkeypatch, view, broken):
        self.view, self.broken, self.dead, self.free_bytes, self.now = view, broken, "", {}, 0
        self.given = Counter()  # by node: how often it began to join
        self._steward = steward._Steward(router := Mock(), Mock())
        self._mesh = router.mesh
        monkeypatch.setattr(steward, "monotonic", lambda: self.now)
        monkeypatch.setattr(steward, "count_live", self._count)

    async def _count(self, *_):
        return Mock(count=0, nodes={name: 0 for name in self.view.nodes if name not in self.dead})

    def run(self, seconds):
        for _ in range(seconds):
            view, replicas, self.now = self.view, {}, self.now + 1
            for group, listed in enumerate(view.groups):
                nodes = sorted(set(listed) - set(self.broken + self.dead))
                leader = None if group in view.founding and len(nodes) < len(listed) else nodes[0]
                for node in nodes:
                    role = "leader" if node == leader else "follower"
                    member = MemberStatus(role, leader, 1, True, nodes, 9, 9, "", "", 0.0)
                    counters = {"disk_free_bytes": self.free_bytes.get(node, 1 << 40)}
                    replicas[group, node] = ReplicaStatus(
                        group=group, member=member, whole=True, counters=counters
                    )
            self._mesh.links = replicas
            self.view = asyncio.run(self._steward._next_layout(view, replicas))
            self.given.update(set().union(*self.view.groups) - set().union(*view.groups))
        return self.view


def test_spares_that_run_no_replica_are_passed_over_in_turn(monkeypatch):
    cluster = Watched(monkeypatch, layout.remove(add(founded("abc", shards=1), "def"), "a"), broken="de")
    cluster.dead = "a"
    view = cluster.run(40)
    assert view.groups == [list("fbc")] * 2 and "a" not in view.nodes


def test_such_a_node_is_given_replicas_again_only_once_it_has_restarted(monkeypatch):
    cluster = Watched(monkeypatch, add(founded("abc"), "d"), broken="d")
    view = cluster.run(300)
    assert cluster.given["d"] == 1 and not (view.joining or view.founding)
    cluster.broken, cluster.dead = "", "d"
    cluster.run(2)
    cluster.dead = ""
    assert any("d" in nodes for nodes in cluster.run(5).groups)


def test_a_node_that_is_short_of_disk_takes_a_replica_only_if_no_other_can(monkeypatch):
    view = add(founded("abc"), "d")
    view.groups[3] = list("abd")
    cluster = Watched(monkeypatch, view, broken="")
    cluster.free_bytes["d"] = 1 << 20
    assert cluster.run(20) == view
    cluster.view = layout.remove(view, "a")
    assert "a" not in cluster.run(20).nodes
