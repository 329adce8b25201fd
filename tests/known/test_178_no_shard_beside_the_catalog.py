import contextlib

import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.config.files import write_toml
from tallyhouse.node.local import LocalCluster
from tests.cli.test_admin import serving, wait_for_status
from tests.known.symptom import known, shows
from tests.promises.network import Network


@pytest.mark.slow
@known("one node must reach both the catalog and some shard to create a job", strict=False)
def test_a_job_is_created_though_every_shard_is_across_the_split(tmp_path):
    """The split shows it only if it comes before the catalog has moved the shard, which takes a second."""
    cluster, groups = LocalCluster(tmp_path, nodes=4, shards=1, gateways=1), [list("abc"), list("bcd")]
    cluster.config("a").founding(1).unlink()
    for config in map(cluster.config, cluster.names):
        write_toml(config.folder / "node.toml", replace(config.settings, groups=groups))
        if config.name in groups[1]:
            config.allow_founding(1, groups[1])
    with contextlib.closing(Network(cluster)) as network, cluster:
        wait_for_status(cluster, serving("abcd"))
        network.cut(way for near in "ab" for far in "cd" for way in ((near, far), (far, near)))
        job = None
        with th.connect(cluster.profile(), timeout=6) as client, contextlib.suppress(TimeoutError):
            job = client.job("j", handler="h", aggregate=th.Sum(), fanout=1, deadline=1)
    shows(job is None)
    assert job.name == "j"
