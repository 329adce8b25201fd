import msgspec
import pytest
from msgspec.structs import replace

from tallyhouse.config.init import init_cluster
from tallyhouse.config.node import load_node
from tallyhouse.errors import Unavailable
from tallyhouse.model.view import NodeInfo
from tallyhouse.node.sweep import _departed
from tallyhouse.node.watcher import give_up_lost_shards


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


def test_a_view_that_an_earlier_release_saved_is_read(config):
    view = replace(config.view(), version=3, revoked=["t"])
    fields = {name: getattr(view, name) for name in ("version", "nodes", "groups", "revoked", "shards")}
    (config.data / "view.json").write_bytes(msgspec.json.encode(fields))
    assert config.view() == view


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
