from collections import Counter

import pytest
from msgspec.structs import replace

from tallyhouse.config.init import found_groups, init_cluster, init_node
from tallyhouse.config.node import load_node
from tallyhouse.config.profile import load_profile, marked_up, up_link
from tallyhouse.errors import Conflict, Invalid
from tallyhouse.model.view import NodeInfo

NODES = {"a": "127.0.0.1:7000", "b": "localhost:7100", "c": "[::1]:7200"}


def test_a_large_cluster_may_keep_three_replicas():
    assert {len(group) for group in found_groups(list("abcdefgh"), None, 3)} == {3}
    for names, replicas in ("abcd", 5), ("abcde", 4):
        with pytest.raises(Invalid, match="must be 3 or 5"):
            found_groups(list(names), None, replicas)


@pytest.fixture
def root(tmp_path):
    init_cluster(tmp_path, NODES)
    return tmp_path


def edit(path, old, new):
    assert old in path.read_text()
    path.write_text(path.read_text().replace(old, new, 1))


def test_init_writes_nodes_that_accept_its_profiles(root):
    config = load_node(root / "c")
    view = config.view()
    assert (view.version, len(view.groups), config.listen(2)) == (0, 4, ("::1", 7202))
    for name, role in ("admin", "admin"), ("client", "submitter"), ("worker", "worker"):
        profile = load_profile(root / f"{name}.toml")
        assert config.authorize(profile.token, view, role).role == role
        assert profile.nodes == NODES and profile.token not in repr(profile)
    assert config.authorize(load_node(root / "a").node_token, view, "node")
    for group, members in enumerate(view.groups):
        assert (config.data / f"found-{group}").read_text().splitlines() == members
    assert {path.stat().st_mode & 0o777 for path in root.rglob("*") if path.is_file()} == {0o600}


def test_init_never_overwrites(root):
    before = {path: path.read_bytes() for path in root.rglob("*") if path.is_file()}
    with pytest.raises(Conflict, match="already exists"):
        init_cluster(root, NODES)
    assert before == {path: path.read_bytes() for path in root.rglob("*") if path.is_file()}


@pytest.mark.parametrize(
    ("extra", "options", "reason"),
    [
        ({"../d": "d:7000"}, {}, "node name"),
        ({"d": "nowhere"}, {}, "HOST:PORT"),
        ({"d": "d:65530"}, {}, "HOST:PORT"),
        ({"d": "127.0.0.1:7010"}, {}, "11 apart"),
        ({}, {"shards": 0}, "shards"),
        ({}, {"gateways": 0}, "gateways"),
        ({}, {"gateway_only": ["z"]}, "gateway_only"),
        ({}, {"gateway_only": ["a"]}, "3 or more"),
    ],
)
def test_a_bad_init_writes_nothing(tmp_path, extra, options, reason):
    with pytest.raises(Invalid, match=reason):
        init_cluster(tmp_path / "new", NODES | extra, **options)
    assert not (tmp_path / "new").exists()


@pytest.mark.parametrize(("count", "size"), [(1, 1), (3, 3), (4, 3), (5, 5), (8, 5)])
def test_shards_are_spread_evenly(count, size):
    groups = found_groups(list("abcdefgh"[:count]), None)
    assert len(groups) == count + 1 and {len(set(group)) for group in groups} == {size}
    assert set(Counter(node for group in groups[1:] for node in group).values()) == {size}


@pytest.mark.parametrize(
    ("extra", "forced", "on"),
    [({}, None, False), ({}, True, True), ({"d": "d.test:7000"}, None, True), ({"d": "d:1"}, False, False)],
)
def test_tls_is_on_beyond_loopback(tmp_path, extra, forced, on):
    init_cluster(tmp_path, NODES | extra, tls=forced)
    config, profile = load_node(tmp_path / "a"), load_profile(tmp_path / "worker.toml")
    assert {bool(config.server_tls()), bool(config.client_tls()), bool(profile.tls())} == {on}


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_files_read_the_same_as_people_save_them(root, encoding):
    node, profile = load_node(root / "a"), load_profile(root / "client.toml")
    for name in "a/node.toml", "a/cluster.secret", "client.toml":
        (root / name).write_text((root / name).read_text(), encoding, newline="\r\n")
    again = load_node(root / "a")
    assert (again.settings, again.secret) == (node.settings, node.secret)
    assert load_profile(root / "client.toml") == profile


@pytest.mark.parametrize(
    ("line", "named"),
    [("gatways = 2", "gatways"), ("gateways = 0", "gateways"), ('tls = "yes"', "tls"), ("x", "line 1")],
)
def test_a_bad_setting_is_named(root, line, named):
    edit(root / "a/node.toml", "", f"{line}\n")
    with pytest.raises(Invalid, match=rf"node\.toml: .*{named}"):
        load_node(root / "a")


def test_the_table_of_addresses_wins_over_the_saved_view(root):
    config = load_node(root / "a")
    view = replace(config.view(), version=3, nodes=config.view().nodes | {"d": NodeInfo("127.0.0.1:7300")})
    config.save_view(view)
    edit(root / "a/node.toml", "localhost:7100", "127.0.0.1:9100")
    config = load_node(root / "a")
    assert config.view() == view
    assert [config.address_of(node, view) for node in "bd"] == ["127.0.0.1:9100", "127.0.0.1:7300"]


def test_a_damaged_view_gives_way_to_the_first(root):
    config = load_node(root / "a")
    (config.data / "view.json").write_bytes(b'{"version": \xff')
    assert config.view().version == 0


def test_a_later_node_founds_nothing(root):
    first = load_node(root / "a")
    config = load_node(init_node(root, first.view(), "d", "127.0.0.1:7300", gateway_only=True))
    assert [path.name for path in config.data.iterdir()] == [f"cluster-{config.cluster}"]
    assert not config.view().nodes["d"].replicas
    assert first.authorize(config.node_token, first.view(), "node")
    with pytest.raises(Invalid, match="no TLS"):
        init_node(root, first.view(), "e", "e.test:7000")


def test_profiles_fall_back_on_the_environment_and_then_on_up(root, monkeypatch):
    with pytest.raises(Invalid, match="no profile"):
        load_profile()
    up_link().parent.mkdir(parents=True)
    up_link().symlink_to(root / "admin.toml")
    with marked_up(root / "admin.toml"):
        assert load_profile() == load_profile(root / "admin.toml")
    monkeypatch.setenv("TALLYHOUSE_PROFILE", str(root / "worker.toml"))
    assert load_profile() == load_profile(root / "worker.toml")
