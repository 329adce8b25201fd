"""Relays move so that each node has about the fleet's mix of zones, and then they stay."""

from collections import Counter
from random import Random

import pytest

from tallyhouse.gateway.presence.rebalancer import RELAY_LEAD
from tallyhouse.gateway.presence.zone_mix import ZoneMix
from tallyhouse.rounds.leading.seating.zones import LEAST_SHARE
from tests.relay.bench import Machine

NODES, ZONES = "abc", "wxyz"


def is_fair(zones):
    return all(each[zone] >= LEAST_SHARE * each.total() / 4 for each in zones.values() for zone in ZONES)


def test_relays_that_chose_at_random_end_with_a_fair_mix_in_a_few_moves():
    fair_at_first = 0
    for seed in range(50):
        rng, zones = Random(seed), {node: Counter(ZONES) for node in NODES}
        for zone in ZONES * 22:
            zones[rng.choice(NODES)][zone] += 1
        fair_at_first += is_fair(zones)
        for _ in range(16):
            moves = [(node, ZoneMix(zones).needed(node, ())) for node in NODES]
            if not (moves := [(node, move) for node, move in moves if move and move.lead > RELAY_LEAD]):
                break
            giver, move = rng.choice(moves)
            zones[giver][move.zone] -= 1
            zones[move.node][move.zone] += 1
        assert is_fair(zones) and not moves, seed
    assert fair_at_first < 15


def test_nothing_is_sent_to_a_slow_node_or_to_one_that_a_zone_may_not_reach():
    lacking, cut_off = ({"a": {"x": 9, "y": 5}, "b": {"x": count, "y": 9}} for count in (1, 0))
    assert ZoneMix(lacking).needed("a", ())[1:] == ("x", "b")
    assert ZoneMix(lacking).to_spare("a", "b", Random(0)) == "x"
    assert ZoneMix(lacking).needed("a", ["b"]) is None
    assert ZoneMix(cut_off).needed("a", ()) is ZoneMix(cut_off).to_spare("a", "b", Random(0)) is None


@pytest.mark.parametrize(("own", "others", "moves"), [(90, 30, True), (30, 90, False), (64, 56, False)])
def test_a_gateway_moves_a_relay_only_if_another_node_lacks_its_zone(own, others, moves):
    machine = Machine(workers=10)
    old, new, links = machine.active, machine.standby, machine.relay.links
    old.gateway.rebalancer._node, there = links.active.dial.node, links.standby.dial.node
    zones = {links.active.dial.node: {"": own, "y": others}, there: {"": others, "y": own}}
    for _ in range(120):
        old.gateway.rebalancer.balance({node: [120] for node in zones}, zones)
        machine.run(0.5)
        if machine.active is new:
            break
    assert (machine.active is new) == moves
