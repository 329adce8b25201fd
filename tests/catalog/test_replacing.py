"""With `replace_after`, a dead node's replicas move to spare nodes."""

import contextlib
import time
from random import Random

import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.catalog import layout
from tallyhouse.catalog.silences import Silences
from tallyhouse.wire.api import ReadView, SetCluster
from tests.catalog.test_companion import has_companion, laid_out, split
from tests.catalog.test_layout import add, assert_even, founded, settle
from tests.catalog.test_service import Group
from tests.catalog.test_zones import PAIRS, all_safe, assert_settled, is_safe, random_cluster, zoned
from tests.cli.test_admin import run, serving, wait_for_status
from tests.promises.network import Network
from tests.web.api import until


def step(view, dead, settled=None):
    """Every group that still has a majority has finished its last move, unless `settled` says which."""
    lost = [len(set(nodes) & set(dead)) for nodes in view.groups]
    able = {group for group, count in enumerate(lost) if 2 * count < len(view.groups[group])}
    settled = able if settled is None else settled
    sound = {group for group in settled if not lost[group]}
    return layout.step(view, view.nodes.keys() - set(dead), set(), sound, {}, settled - sound, dead=set(dead))


def heal(view, dead):
    for _ in range(100):
        if view == (view := step(view, dead)):
            return view
    raise AssertionError("the layout never settles")


def holdings(view, node):
    return [group for group in range(len(view.groups)) if node in view.holders(group)]


def test_a_dead_node_loses_its_replicas_and_gets_its_share_again_if_it_returns():
    view = heal(founded("abcd"), "a")
    assert not holdings(view, "a") and not view.nodes["a"].leaving and has_companion(view)
    assert_even(settle(view))


def test_it_holds_each_replica_until_the_new_one_is_whole():
    before = founded("abcd")
    moving = step(before, "a")
    assert not any("a" in nodes for nodes in moving.groups) and holdings(moving, "a") == holdings(before, "a")
    assert step(moving, "a", settled=set()) == moving
    assert holdings(step(moving, "a", settled={1}), "a") == [g for g in holdings(before, "a") if g != 1]


def test_nothing_moves_without_a_spare():
    assert heal(founded("abc"), "a") == founded("abc")
    assert heal(view := add(founded("abc"), "g", replicas=False), "a") == view


def test_a_group_whose_majority_is_out_of_reach_is_left_alone():
    view = replace(founded("abcde", 2), groups=[list("abc"), list("abc"), list("bde")])
    assert heal(view, "de") == view


def test_two_dead_nodes_of_five_are_replaced_one_at_a_time():
    view = founded("abcdefg", 1)
    assert step(view, "ab").groups == [list("fbcde")] * 2
    assert heal(view, "ab").groups == [list("fgcde")] * 2


def test_only_a_node_that_keeps_the_zones_safe_takes_over():
    view = zoned(PAIRS, replicas=3)
    assert not holdings(healed := heal(view, "a"), "a") and all_safe(healed)
    assert heal(view, "ad") == view


def test_no_safe_group_is_made_unsafe_whoever_dies():
    for seed in range(200):
        random = Random(seed)
        before = settle(random_cluster(random)[0])
        dead = random.sample(list(before.nodes), random.randint(1, 3))
        view = heal(before, dead)
        for old, new in zip(before.groups, view.groups, strict=False):
            assert is_safe(view, new) or not is_safe(view, old), seed
            assert new == old or 2 * len(set(old) & set(dead)) < len(old), seed
        assert_settled(settle(view))


def test_only_an_unbroken_silence_counts_and_only_while_it_is_watched():
    view, silences = replace(founded("abcd"), replace_after=10), Silences()

    def overdue_after(times, heard):
        for now in times:
            silences.observe(view, set(heard), now)
        return silences.overdue(view)

    assert not overdue_after(range(10), "bcd")
    assert not overdue_after([10], "abcd")
    assert not overdue_after([11, 1000], "bcd")
    assert not overdue_after(range(1001, 1008), "cd")
    assert overdue_after([1008], "cd") == {"a"}
    assert not silences.overdue(replace(view, replace_after=None))


def test_a_late_copy_of_the_setting_does_not_undo_a_later_one():
    group, first = Group(), SetCluster(replace_after=300, seen=0)
    assert group.do(ReadView()).replace_after is None
    assert group.do(first) is None and group.do(ReadView()).replace_after == 300
    assert group.do(SetCluster(replace_after=None, seen=1)) is None
    assert group.do(first) == 2 and group.do(ReadView()).replace_after is None


@pytest.mark.parametrize("text", ["", "0", "0.5s", "-5m", "5 minutes", "nan", "366d"])
def test_a_bad_time_is_refused(text):
    assert "from 1s to 365d" in run("cluster", "set", "--replace-after", text, status=1)


@pytest.mark.slow
def test_a_split_that_outlasts_the_time_leaves_the_far_sides_shard_with_it(tmp_path):
    """Node a has the catalog's majority, and is a spare for shard 2, whose majority is on the other side."""
    cluster, spec = laid_out(tmp_path, "abc", "bcd"), {"aggregate": th.Sum(), "fanout": 1, "deadline": 0.1}
    with contextlib.closing(Network(cluster)) as network, cluster:
        wait_for_status(cluster, serving("abcd"))
        run("cluster", "set", "--replace-after", "1s", "--profile", cluster.profile("admin"))
        with th.connect(cluster.profile(), node="d") as client:
            jobs = [client.job(name, handler="h", **spec) for name in "jk"]
            far = next(job for job in jobs if job.info().shard == 2)
            before = until(lambda: (view := cluster.config("a").view()).replace_after and view)
            split(network)
            time.sleep(5)
            digest = far.submit(0).result(30).digest
        assert cluster.config("a").view().groups == before.groups
        network.cut([])
        wait_for_status(cluster, serving("abcd"))
        with th.connect(cluster.profile(), node="b") as client:
            assert client.job(far.name).seal(1, timeout=30).digest == digest
