import msgspec
from msgspec.structs import replace

from tallyhouse.config.init import init_cluster
from tallyhouse.config.node import load_node
from tests.known.symptom import known, shows


@known("a view that an earlier release saved names no cluster")
def test_another_clusters_view_of_an_earlier_release_is_not_believed(tmp_path):
    for name in "ours", "theirs":
        init_cluster(tmp_path / name, {node: f"{node}.{name}.test:7000" for node in "abc"}, shards=1)
    ours, theirs = load_node(tmp_path / "ours" / "a"), load_node(tmp_path / "theirs" / "a")
    own, foreign = ours.view(), replace(theirs.view(), version=3, revoked=["admin"])
    fields = {name: getattr(foreign, name) for name in ("version", "nodes", "groups", "revoked", "shards")}
    (ours.data / "view.json").write_bytes(msgspec.json.encode(fields))
    shows(ours.view() == foreign)
    assert ours.view() == own
