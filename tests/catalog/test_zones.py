"""No zone holds a majority of a group, where the nodes allow that."""

from collections import Counter
from itertools import combinations
from random import Random

import pytest

from tallyhouse.catalog import layout
from tallyhouse.config.init import found_groups
from tallyhouse.errors import NotFound
from tallyhouse.model.view import NodeInfo, View
from tests.catalog.test_companion import has_companion
from tests.catalog.test_layout import assert_even, founded, settle

PAIRS = dict(zip("abcdef", "xyzxyz", strict=True))


def zoned(zones, shards=None, replicas=None):
    nodes = {name: NodeInfo(f"{name}:1", zone=zone) for name, zone in zones.items()}
    known = {name: zone for name, zone in zones.items() if zone}
    return View(0, nodes, found_groups(list(zones), shards, replicas, known), shards=shards)


def grown(view, zones):
    for name, zone in zones.items():
        view = layout.add(view, name, NodeInfo(f"{name}:1", zone=zone))
    return view


def is_safe(view, nodes):
    return 2 * max(Counter(view.nodes[node].zone or node for node in nodes).values()) < len(nodes)


def staying(view):
    return [name for name, info in view.nodes.items() if not info.leaving]


def can_be_safe(view):
    return any(is_safe(view, nodes) for nodes in combinations(staying(view), len(view.groups[0])))


def all_safe(view):
    return all(is_safe(view, nodes) for nodes in view.groups)


def assert_settled(view):
    assert layout.resting(view) and has_companion(view) and staying(view) == list(view.nodes)
    assert all_safe(view) == can_be_safe(view)
    held = Counter(node for nodes in view.groups[1:] for node in nodes)
    for one, other in combinations(view.nodes, 2):
        assert view.nodes[one].zone != view.nodes[other].zone or abs(held[one] - held[other]) <= 1


def random_cluster(random):
    kinds = random.choice([["x", "y"], ["x", "y", "z"], ["x", "y", "z", "w"], ["x", "x", "y", "z", ""]])
    zones = {f"n{number}": random.choice(kinds) for number in range(random.randint(3, 9))}
    return zoned(zones, random.choice([None, None, 1, 2, 7]), random.choice([None, 3])), kinds


def test_a_new_cluster_is_safe_if_it_can_be():
    for seed in range(300):
        view, _ = random_cluster(Random(seed))
        assert all_safe(view) == can_be_safe(view) and has_companion(view), seed
        assert_settled(settle(view))


@pytest.mark.parametrize("replicas", [None, 3])
@pytest.mark.parametrize("zones", ["xxyyzz", "xyzxyz", "xxxyyyzzz", "xxyyz", "xxyyzzww"])
def test_like_zones_start_even_and_at_rest(zones, replicas):
    view = zoned({f"n{number}": zone for number, zone in enumerate(zones)}, replicas=replicas)
    assert all_safe(view) and layout.resting(view)
    if len(set(Counter(zones).values())) == 1:
        assert_even(view)


@pytest.mark.parametrize(("zones", "size"), [("xxxyz", 3), ("xxyyz", 5), ("xxxyy", 5), ("xxxxx", 5)])
def test_the_default_is_five_replicas_unless_only_three_are_safe(zones, size):
    assert len(zoned(dict(zip("abcde", zones, strict=True))).groups[0]) == size


@pytest.mark.parametrize("part", range(4))
def test_no_step_makes_a_safe_group_unsafe_and_all_end_safe(part):
    """Nodes come, go and change zone, while others are down and groups are slow to move."""
    for seed in range(part, 200, 4):
        random = Random(seed)
        view, kinds = random_cluster(random)
        for serial in range(12):
            change = random.choice(["add", "add", "remove", "remove", "zone"])
            if change == "add" and len(view.nodes) < 10:
                view = grown(view, {f"m{serial}": random.choice(kinds)})
            elif change == "remove" and len(staying(view)) > len(view.groups[0]):
                view = layout.remove(view, random.choice(staying(view)))
            elif change == "zone":
                view = layout.set_zones(view, {random.choice(staying(view)): random.choice(kinds)})
            for _ in range(random.randrange(4)):
                view = checked_step(view, random, seed)
        assert_settled(settle(view))


def checked_step(view, random, seed):
    down = {name for name in staying(view) if random.random() < 0.1}
    well = [group for group, nodes in enumerate(view.groups) if down.isdisjoint(nodes)]
    sound = {group for group in well if random.random() < 0.8}
    loads = {group: random.random() for group in range(1, len(view.groups))}
    after = layout.step(view, view.nodes.keys() - down, set(), sound, loads, absent=down)
    if can_be_safe(view):
        for group, before in enumerate(view.groups):
            unmoved = [node for node in view.holders(group) if node not in view.joining.get(group, ())]
            was_safe = is_safe(view, before) and (group in sound or is_safe(view, unmoved))
            assert is_safe(view, after.groups[group]) or not was_safe, seed
        assert down or all(is_safe(view, nodes) for nodes in after.groups[len(view.groups) :]), seed
    return after


@pytest.mark.parametrize("batches", [["def"], "def"])
def test_three_grow_to_six_and_shrink_to_the_new_three(batches):
    view = zoned({name: PAIRS[name] for name in "abc"})
    for names in batches:
        view = settle(grown(view, {name: PAIRS[name] for name in names}))
        assert all_safe(view)
    assert len(view.groups) == 7
    assert_even(view)
    for name in "abc":
        view = settle(layout.remove(view, name))
        assert all_safe(view)


def test_any_pairing_of_a_cluster_that_grew_without_zones_is_made_safe():
    before = settle(grown(founded("abc"), dict.fromkeys("def", "")))
    for seed in range(30):
        view = layout.set_zones(before, dict(zip("abcdef", Random(seed).sample("xxyyzz", 6), strict=True)))
        assert not all_safe(view) and not layout.resting(view)
        view = settle(view)
        assert all_safe(view) and has_companion(view)
        assert_even(view)


def test_a_running_node_does_not_leave_while_the_only_safe_heir_is_down():
    view = settle(layout.remove(zoned(PAIRS, replicas=3), "a"), dead="d")
    assert "a" in view.nodes and all_safe(view)
    view = settle(view)
    assert "a" not in view.nodes and all_safe(view)


def test_the_nodes_of_a_lost_zone_can_be_removed_in_turn_and_a_new_zone_takes_their_place():
    view = zoned(PAIRS, replicas=3)
    for name in "ad":
        view = settle(layout.remove(view, name), dead="ad")
        assert name not in view.nodes
    assert_settled(view := settle(grown(view, {"g": "w"})))
    assert all_safe(view)


def test_only_listed_nodes_take_zones_and_an_empty_one_takes_it_away():
    with pytest.raises(NotFound, match="no node 'g'"):
        layout.set_zones(zoned(PAIRS), {"a": "w", "g": "w"})
    assert layout.set_zones(zoned(PAIRS), dict.fromkeys("abcde", "")).zones == {"f": "z"}
