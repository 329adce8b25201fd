from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tallyhouse.catalog import layout
from tallyhouse.config.init import found_groups
from tallyhouse.errors import Conflict, NotFound
from tallyhouse.model.view import NodeInfo, View


def founded(names, shards=None):
    nodes = {name: NodeInfo(f"{name}:1") for name in names}
    return View(0, nodes, found_groups(list(names), shards), shards=shards)


def add(view, names, replicas=True):
    for name in names:
        view = layout.add(view, name, NodeInfo(f"{name}:1", replicas))
    return view


def settle(view, dead=(), loads=None):
    for _ in range(100):
        sound = {group for group, nodes in enumerate(view.groups) if set(nodes).isdisjoint(dead)}
        after = layout.step(view, view.nodes.keys() - set(dead), set(), sound, loads or {})
        if after == view:
            return view
        assert after.version == view.version + 1
        for group, nodes in enumerate(view.groups):
            assert len(set(after.groups[group])) == len(nodes)
            assert set(nodes) <= set(after.holders(group)) <= after.nodes.keys()
            assert len(set(nodes) - set(after.groups[group])) <= max(1, len(dead))
        view = after
    raise AssertionError("the layout never settles")


def assert_even(view):
    held = Counter(node for nodes in view.groups[1:] for node in nodes)
    shares = [held[name] for name in view.nodes]
    assert max(shares) - min(shares) <= 1, view
    assert not view.retiring and not view.founding and layout.resting(view)


@pytest.mark.parametrize("names", ["a", "abc", "abcd", "abcde", "abcdefghij"])
def test_a_new_cluster_is_at_rest(names):
    assert layout.resting(founded(names))


def test_fewer_shards_than_nodes_stay_so():
    assert layout.resting(founded("abc", shards=1))


@pytest.mark.parametrize("shards", [1, 3, 6])
def test_a_number_of_shards_that_was_asked_for_stays(shards):
    view = settle(add(founded("abc", shards), "defg"))
    assert len(view.groups) == 1 + shards
    assert_even(view)


@pytest.mark.parametrize("batches", [["def"], "def"])
def test_new_nodes_take_replicas_of_the_shards_that_have_jobs(batches):
    view, loads = founded("abc"), dict.fromkeys([1, 2, 3], 1e5)
    for names in batches:
        view = settle(add(view, names), loads=loads)
    held = Counter(node for shard in loads for node in view.groups[shard])
    assert held.keys() == set("abcdef") and max(held.values()) == 2


def test_three_to_six_and_back():
    view = settle(add(founded("abc"), "def"))
    assert len(view.groups) == 7
    assert_even(view)
    for name in "abc":
        view = layout.remove(view, name)
    view = settle(view)
    assert list(view.nodes) == list("def")
    assert_even(view)


def test_a_node_gets_nothing_until_it_runs_or_if_it_holds_gateways_only():
    before = founded("abc")
    assert settle(add(add(before, "d"), "g", replicas=False), dead="d").groups == before.groups


def test_a_dead_node_is_replaced():
    view = settle(layout.remove(add(founded("abc"), "d"), "a"), dead="a")
    assert list(view.nodes) == list("bcd")
    assert_even(view)


def test_a_leaving_node_stays_until_its_groups_are_sound_and_its_workers_have_gone():
    view = layout.remove(settle(add(founded("abc"), "d")), "d")
    every, up = set(range(len(view.groups))), set("abcd")
    assert layout.step(view, up, set(), set(), {}) == view
    moving = layout.step(view, up, set(), every, {})
    assert layout.step(moving, up, set(), set(), {}) == moving
    assert "d" in layout.step(moving, up, {"d"}, every, {}).nodes
    assert "d" not in layout.step(moving, up, set(), every, {}).nodes


def test_bad_changes_are_refused():
    view = add(founded("abc"), "g", replicas=False)
    with pytest.raises(Conflict, match="add a node first"):
        layout.remove(view, "a")
    with pytest.raises(NotFound):
        layout.remove(view, "z")
    with pytest.raises(Conflict, match="already"):
        layout.add(view, "a", NodeInfo("elsewhere:1"))
    assert add(view, "a") == view


@settings(derandomize=True, deadline=None)
@given(
    st.sampled_from(["abc", "abcde"]), st.lists(st.tuples(st.integers(-12, 8), st.booleans()), max_size=16)
)
def test_any_changes_settle_evenly(names, changes):
    view = founded(names)
    for serial, (pick, wait) in enumerate(changes):
        staying = [name for name, info in view.nodes.items() if not info.leaving]
        if pick < 0:
            view = add(view, [f"n{serial}"])
        elif len(staying) > len(names):
            view = layout.remove(view, staying[pick % len(staying)])
        view = settle(view) if wait else view
    view = settle(view)
    assert len(view.groups) > len(view.nodes)
    assert_even(view)


def test_a_node_that_is_heard_but_never_joins_can_be_removed():
    view = add(founded("abc", shards=4), "d")
    view = layout.step(view, set("abcd"), set(), set(range(5)), {})
    stuck = set(view.joining)
    assert stuck
    view = layout.step(layout.remove(view, "d"), set("abcd"), set(), set(range(5)) - stuck, {})
    assert all(sorted(nodes) == list("abc") for nodes in view.groups)
    assert "d" not in settle(view).nodes
