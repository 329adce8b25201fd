import math

from msgspec.structs import replace

from tallyhouse.cli.recovery import plan
from tallyhouse.consensus.service import MemberStatus
from tallyhouse.model.view import NodeInfo, View
from tallyhouse.wire.api import Order, Sighting
from tallyhouse.wire.calls import ReplicaStatus


def view_of(names, version=1, **fields):
    return View(version, {name: NodeInfo(f"{name}:1") for name in names}, [list(names)] * 2, **fields)


def sighting(view, nodes, leader=None, term=4):
    age = 0.0 if leader else math.inf
    member = MemberStatus("follower", leader, term, True, view.groups[0], 9, 9, "", "", age)
    replicas = [(node, ReplicaStatus(group=group, member=member)) for node in nodes for group in (0, 1)]
    return Sighting(view=view, replicas=replicas, obstacles={})


VIEW = view_of("abc")


def test_a_group_that_any_node_sees_led_is_left_alone():
    call, _ = plan([sighting(VIEW, "ab", leader="a"), sighting(VIEW, "c")], 0)
    assert not call.orders and call.view is None


def test_only_replicas_that_nobody_saw_are_gone():
    call, _ = plan([sighting(VIEW, "b", term=6), sighting(VIEW, "c")], 0)
    assert call.orders == tuple(Order(group=group, gone=["a"], term=6, force=True) for group in (0, 1))


def test_the_catalog_goes_on_from_the_best_view_and_keeps_the_replicas_that_are_left():
    newer = view_of("bde", version=5 << 32, revoked=["t"])
    call, _ = plan([sighting(VIEW, "a"), sighting(newer, "")], 0)
    assert (call.view.groups, call.view.revoked) == (newer.groups, ["t"])
    assert call.view.retiring == {0: ["a"], 1: ["a"]} and call.view.nodes["a"].leaving
    assert call.orders[0].gone == list("bcde") and call.least_epoch == 6


def test_an_earlier_shard_of_the_same_number_is_no_replica_of_it():
    call, out_of_reach = plan([sighting(VIEW, "a"), sighting(replace(VIEW, version=2, born={1: 2}), "")], 0)
    assert [order.group for order in call.orders] == [0] and out_of_reach == [1]
