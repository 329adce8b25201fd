import asyncio
import contextlib

import msgspec
import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.config import tokens
from tallyhouse.config.init import init_cluster, init_node
from tallyhouse.config.node import load_node
from tallyhouse.config.profile import load_profile, write_profile
from tallyhouse.errors import Unavailable
from tallyhouse.model.view import NodeInfo
from tallyhouse.node.local import LocalCluster
from tallyhouse.node.old_view import end_trial, judge_old_view, trust_old_view
from tallyhouse.node.sweep import _departed, keep_sweeping
from tallyhouse.node.watcher import give_up_lost_shards, spare_foreign_view
from tallyhouse.storage.record import Format
from tallyhouse.wire.api import IssueToken
from tests.cli.test_admin import serving, wait_for_status
from tests.operations.helpers import run
from tests.worker.hosts import eventually


@pytest.fixture
def config(tmp_path):
    init_cluster(tmp_path, {name: f"{name}.test:7000" for name in "abc"}, shards=1)
    return load_node(tmp_path / "a")


def test_no_flipped_bit_in_the_saved_view_is_believed(config):
    first, path = config.view(), config.data / "view.json"
    config.save_view(view := replace(first, version=1, revoked=["leaked"]))
    assert config.view() == view
    sound = path.read_bytes()
    for bit in range(8 * len(sound)):
        damaged = bytearray(sound)
        damaged[bit // 8] ^= 1 << bit % 8
        path.write_bytes(damaged)
        assert config.view() == first


def save_as_an_earlier_release(config, view):
    fields = {name: getattr(view, name) for name in ("version", "nodes", "groups", "revoked", "shards")}
    (config.data / "view.json").write_bytes(msgspec.json.encode(fields))


def write_log(config, cluster):
    header, _ = Format(cluster, 1).header(1, b"body")
    config.log(1).mkdir()
    (config.log(1) / "log-0000000000000001").write_bytes(header + b"body")


@pytest.fixture
def old(config):
    """A folder that this release has neither made nor run."""
    (config.data / f"cluster-{config.cluster}").unlink()
    return config


@pytest.mark.parametrize("holds_replicas", [True, False])
def test_a_view_that_an_earlier_release_saved_is_read_and_given_a_checksum(old, holds_replicas):
    view, path = replace(old.view(), version=3, revoked=["t"]), old.data / "view.json"
    if holds_replicas:
        write_log(old, old.cluster)
    else:
        view = replace(view, groups=[["b"], ["b"]])
    save_as_an_earlier_release(old, view)
    assert old.view() == view
    judge_old_view(old)
    assert old.view() == view
    assert not end_trial(old, view)
    assert old.view() == view and old.requires_checksum
    path.write_bytes(path.read_bytes().replace(b'["t"]', b'["u"]'))
    assert old.view().version == 0


def test_an_earlier_releases_view_is_not_believed_in_a_folder_that_this_one_made(config):
    own = config.view()
    write_log(config, config.cluster)  # as a restore does
    save_as_an_earlier_release(config, replace(own, version=3, revoked=["admin"]))
    judge_old_view(config)
    assert config.view() == own


@pytest.mark.parametrize("case", ["no log", "foreign log", "other nodes", "other hosts", "copied later"])
def test_an_earlier_releases_view_is_not_believed_in_a_folder_that_it_does_not_fit(old, case):
    own = old.view()
    foreign = replace(own, version=3, revoked=["admin"])
    if case != "no log":
        write_log(old, "other" if case == "foreign log" else old.cluster)
    if case == "other nodes":
        foreign = replace(foreign, nodes={"x": NodeInfo("x.test:7000")}, groups=[["x"], ["x"]])
    if case == "other hosts":
        foreign = replace(foreign, nodes={name: NodeInfo(f"{name}.other:7000") for name in "abc"})
    if case == "copied later":
        judge_old_view(old)
    save_as_an_earlier_release(old, foreign)
    judge_old_view(old)
    assert old.view() == own


@pytest.mark.parametrize(("version", "is_foreign"), [(0, True), (3, True), (4, False)])
def test_the_catalogs_view_replaces_one_on_trial_unless_it_may_follow_from_it(old, version, is_foreign):
    latest = replace(old.view(), version=version)
    write_log(old, old.cluster)
    save_as_an_earlier_release(old, saved := replace(latest, version=3, revoked=["admin"]))
    judge_old_view(old)
    assert end_trial(old, latest) == is_foreign
    assert old.view() == (latest if is_foreign else saved)


@pytest.mark.parametrize("role", ["reader", "worker", "admin"])
@pytest.mark.parametrize("start", [judge_old_view, trust_old_view])
def test_no_client_is_served_by_a_view_on_trial(old, role, start):
    token = tokens.issue(old.secret, old.cluster, role, "maybe-revoked")
    write_log(old, old.cluster)
    save_as_an_earlier_release(old, view := replace(old.view(), version=3))
    start(old)
    for to_recover in False, True:  # it has no log of the catalog
        with pytest.raises(Unavailable, match="serves no client"):
            old.authorize(token, view, role, to_recover=to_recover)
    assert old.authorize(old.node_token, view, "node")
    end_trial(old, view)
    assert old.authorize(token, old.view(), role) and old.view() == view


def test_no_file_is_swept_for_a_view_on_trial(old):
    write_log(old, old.cluster)
    save_as_an_earlier_release(old, replace(old.view(), version=3, groups=[["b"], ["b"]]))
    judge_old_view(old)
    with pytest.raises(TimeoutError):
        asyncio.run(asyncio.wait_for(keep_sweeping(old), 0.1))
    assert old.log(1).exists()


@pytest.mark.slow
@pytest.mark.parametrize("is_foreign", [False, True])
def test_upgraded_nodes_end_with_their_own_catalogs_view(tmp_path, is_foreign):
    with LocalCluster(tmp_path, shards=1, gateways=1) as cluster:
        configs = list(map(cluster.config, cluster.names))
        run("token", "revoke", "worker", "--profile", cluster.profile("admin"))
        eventually(lambda: all(each.view().revoked for each in configs), 20)
        own = configs[0].view()
        for config in configs:
            cluster.kill(config.name)
            (config.data / f"cluster-{config.cluster}").unlink()
            save_as_an_earlier_release(
                config, replace(own, version=9, revoked=["admin"]) if is_foreign else own
            )
        cluster.start()
        eventually(lambda: all(each.requires_checksum for each in configs), 20)
        assert [each.view().revoked for each in configs] == [["worker"]] * 3
        cluster.wait()
        wait_for_status(cluster, serving("abc"))
        assert ("another cluster's" in cluster.log("a").read_text()) == is_foreign


@pytest.mark.slow
@pytest.mark.parametrize("is_foreign", [False, True])
def test_a_trusted_view_allows_only_a_recovery_and_never_a_revoked_token(tmp_path, is_foreign):
    def connects(role):
        with (
            contextlib.suppress(TimeoutError),
            th.connect(cluster.profile(role), node="a", timeout=1) as client,
        ):
            return client.jobs() == []

    with LocalCluster(tmp_path, shards=1, gateways=1) as cluster:
        config, admin, leaked = cluster.config("a"), cluster.profile("admin"), tmp_path / "leaked.toml"
        with th.connect(admin) as client:
            token = client.call(IssueToken(id="leaked", role="admin"), str)
        write_profile(leaked, replace(load_profile(admin), token=token))
        for id in "client", "leaked":
            run("token", "revoke", id, "--profile", admin)
        eventually(lambda: len(config.view().revoked) == 2, 20)
        own = config.view()
        for name in cluster.names:
            cluster.kill(name)
        (config.data / f"cluster-{config.cluster}").unlink()
        save_as_an_earlier_release(config, replace(own, version=9, revoked=[]) if is_foreign else own)
        trust_old_view(cluster.config("a"))
        cluster.restart("a")
        recover = "recover", "--accept-data-loss", "--profile"
        eventually(lambda: "has been revoked" in run(*recover, leaked, status=1), 30)
        assert not connects("client") and not connects("admin")
        assert "Recovering groups 0, 1" in run(*recover, admin)
        eventually(lambda: connects("admin"), 30)
        with pytest.raises(th.Unauthorized, match="revoked"):
            connects("client")


def test_a_moved_cluster_keeps_the_view_without_which_it_could_not_find_its_catalog(old):
    nodes = {name: NodeInfo(f"{name}.before:7000") for name in "ade"}
    write_log(old, old.cluster)
    save_as_an_earlier_release(
        old, view := replace(old.view(), version=9, nodes=nodes, groups=[list("ade")] * 2)
    )
    judge_old_view(old)
    assert old.view() == view


def test_the_settings_give_a_nodes_address_unless_it_is_that_of_one_that_left(config):
    view = replace(config.view(), nodes={"b": NodeInfo("new.test:7000")})
    assert config.address_of("b", view) == "b.test:7000"
    assert config.address_of("b", replace(view, former={"b": ["b.test:7000"]})) == "new.test:7000"


@pytest.mark.parametrize("is_reused", [False, True])
def test_a_lost_shards_files_go_before_a_view_is_saved_that_could_reuse_its_number(config, is_reused):
    first = config.view()
    config.save_view(old := replace(first, version=4, groups=[*first.groups, list("abc")], born={2: 4}))
    config.log(2).mkdir()
    give_up_lost_shards(config, replace(old, version=5))
    new = replace(old, version=9, born={2: 9}) if is_reused else replace(first, version=9)
    for _ in range(2):
        with pytest.raises(Unavailable):
            give_up_lost_shards(config, new)
    assert _departed(config) == [2]
    config.log(2).rmdir()
    give_up_lost_shards(config, new)


@pytest.mark.parametrize("is_foreign", [False, True])
def test_another_clusters_files_are_never_swept(config, is_foreign):
    config.save_view(replace(config.view(), version=1, groups=[["b"], ["b"]]))
    header, _ = Format("other" if is_foreign else config.cluster, 1).header(1, b"body")
    config.log(1).mkdir()
    (config.log(1) / "log-0000000000000001").write_bytes(header + b"body")
    with pytest.raises(TimeoutError):
        asyncio.run(asyncio.wait_for(keep_sweeping(config), 0.1))
    assert config.log(1).exists() == is_foreign


def test_a_folder_that_is_written_again_starts_no_added_shard_before_it_has_the_view(config, tmp_path):
    first = config.view()
    nodes = first.nodes | {"d": NodeInfo("d.test:7000")}
    view = replace(first, version=4, nodes=nodes, groups=[*first.groups, list("dab")], born={2: 4})
    assert "d" not in load_node(init_node(tmp_path, view, "d", "d.test:7000")).view().holders(2)


@pytest.mark.parametrize("is_foreign", [False, True])
def test_a_view_that_reads_as_damaged_is_replaced_unless_the_folder_is_another_clusters(config, is_foreign):
    write_log(config, "other" if is_foreign else config.cluster)
    save_as_an_earlier_release(config, replace(config.view(), version=3))
    with pytest.raises(Unavailable, match="another cluster's") if is_foreign else contextlib.nullcontext():
        spare_foreign_view(config)
