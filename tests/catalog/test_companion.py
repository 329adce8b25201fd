"""Some shard is on the catalog's nodes, so a job can be created in any split."""

import contextlib

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.catalog import layout
from tallyhouse.config.files import write_toml
from tallyhouse.node.local import LocalCluster
from tests.catalog.test_layout import add, assert_even, founded, settle
from tests.cli.test_admin import serving, wait_for_status
from tests.promises.network import Network
from tests.web.api import until


def has_companion(view):
    return set(view.groups[0]) in map(set, view.groups[1:])


@settings(derandomize=True, deadline=None, max_examples=300)
@given(
    st.sampled_from(["abc", "abcde"]),
    st.sampled_from([None, 1, 2, 3, 7]),
    st.lists(st.tuples(st.integers(-12, 8), st.booleans()), max_size=12),
)
def test_after_any_changes(names, shards, changes):
    view = founded(names, shards)
    for serial, (pick, wait) in enumerate(changes):
        staying = [name for name, info in view.nodes.items() if not info.leaving]
        if pick < 0:
            view = add(view, [f"n{serial}"])
        elif len(staying) > len(names):
            view = layout.remove(view, staying[pick % len(staying)])
        view = settle(view) if wait else view
    view = settle(view)
    assert has_companion(view)
    assert_even(view)


def test_the_busiest_shard_still_moves_to_new_nodes():
    view = settle(add(founded("abc", 2), "def"), loads={1: 1e5})
    assert list(map(sorted, view.groups)) == [list("abc"), list("def"), list("abc")]


def test_no_replica_moves_for_it_while_either_group_is_unsound():
    view = replace(founded("abcd", 1), groups=[list("abc"), list("bcd")])
    for sound in {0}, {1}:
        assert layout.step(view, set("abcd"), set(), sound, {}) == view
    assert has_companion(settle(view))


def laid_out(folder, *groups):
    """Four nodes, with the catalog on the first three."""
    cluster, groups = LocalCluster(folder, nodes=4, shards=len(groups), gateways=1), ["abc", *groups]
    for config in map(cluster.config, cluster.names):
        write_toml(config.folder / "node.toml", replace(config.settings, groups=list(map(list, groups))))
        for shard, nodes in enumerate(groups[1:], 1):
            config.founding(shard).unlink(missing_ok=True)
            if config.name in nodes:
                config.allow_founding(shard, nodes)
    return cluster


def split(network):
    network.cut(way for near in "ab" for far in "cd" for way in ((near, far), (far, near)))


@pytest.mark.slow
def test_a_job_is_created_in_a_split_of_a_cluster_whose_shards_had_all_moved(tmp_path):
    cluster = laid_out(tmp_path, "bcd")
    with contextlib.closing(Network(cluster)) as network, cluster:
        until(lambda: has_companion(view := cluster.config("a").view()) and not view.retiring, 60)
        wait_for_status(cluster, serving("abcd"))
        split(network)
        with th.connect(cluster.profile()) as client:
            job = client.job("j", handler="h", aggregate=th.Sum(), fanout=1, deadline=0.1)
            assert job.submit(0).result(30).status == "short"


@pytest.mark.slow
def test_a_name_is_used_again_after_a_delete_across_the_split(tmp_path):
    cluster, spec = (
        laid_out(tmp_path, "abc", "bcd"),
        {"handler": "h", "aggregate": th.Sum(), "fanout": 1, "deadline": 1},
    )
    with contextlib.closing(Network(cluster)) as network, cluster:
        wait_for_status(cluster, serving("abcd"))
        with th.connect(cluster.profile()) as client:
            jobs = [client.job(name, **spec) for name in "jkl"]
            far = next(job.info() for job in jobs if job.info().shard == 2)
            split(network)
            client.job(far.name).delete()
        with th.connect(cluster.profile()) as client:
            assert client.job(far.name, **spec).info().id > far.id
