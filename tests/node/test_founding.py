import asyncio

from msgspec.structs import replace

from tallyhouse.catalog.state import Catalog, Stored
from tallyhouse.cluster.mesh import Mesh
from tallyhouse.config.init import init_cluster
from tallyhouse.config.node import load_node
from tallyhouse.node.watcher import found_new_shards


class DirectMesh:
    ask_catalog = Mesh.ask_catalog

    def __init__(self, view):
        self.catalog = Catalog(Stored(view=view))
        self.links = {(0, "a"): self}

    async def call(self, call, reply):
        return self.catalog.apply(call)


def test_a_node_founds_a_new_shard_once_whatever_its_disk_forgets(tmp_path):
    init_cluster(tmp_path, {name: f"{name}.test:7000" for name in "abcd"}, shards=1)
    old = load_node(tmp_path / "a").view()
    new = replace(old, version=1, groups=[*old.groups, ["d", "a", "b"]], founding=[2])
    mesh = DirectMesh(new)

    def founds(name, nonce):
        config = load_node(tmp_path / name)
        path = config.data / "found-2"
        path.unlink(missing_ok=True)
        asyncio.run(found_new_shards(config, mesh, old, new, nonce))
        return path.read_text().split() if path.exists() else None

    assert founds("a", b"first run") == founds("a", b"first run") == ["d", "a", "b"]
    assert founds("a", b"after a rollback") is None
    assert founds("c", b"not a founder") is None
    mesh.catalog.stored.view = replace(new, version=2, founding=[])
    assert founds("b", b"from a stale view") is None
