import contextlib

import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.config.files import write_toml
from tallyhouse.model.view import View
from tallyhouse.node.local import LocalCluster
from tallyhouse.wire.api import ReadView
from tests.cli.test_admin import serving, wait_for_status
from tests.known.symptom import known, shows
from tests.promises.network import Network

GROUPS = [list("abc"), list("bcd")]


def create_across_a_split(folder):
    """Returns the job or None, and whether the split came before the catalog had moved the shard."""
    cluster = LocalCluster(folder, nodes=4, shards=1, gateways=1)
    cluster.config("a").founding(1).unlink()
    for config in map(cluster.config, cluster.names):
        write_toml(config.folder / "node.toml", replace(config.settings, groups=GROUPS))
        if config.name in GROUPS[1]:
            config.allow_founding(1, GROUPS[1])
    with contextlib.closing(Network(cluster)) as network, cluster:
        wait_for_status(cluster, serving("abcd"))
        network.cut(way for near in "ab" for far in "cd" for way in ((near, far), (far, near)))
        job = None
        with th.connect(cluster.profile(), timeout=6) as client, contextlib.suppress(TimeoutError):
            job = client.job("j", handler="h", aggregate=th.Sum(), fanout=1, deadline=1)
        with th.connect(cluster.profile("admin"), node="a") as admin:
            return job, admin.call(ReadView(), View).groups == GROUPS


@pytest.mark.slow
@pytest.mark.timeout(300)
@known("one node must reach both the catalog and some shard to create a job")
def test_a_job_is_created_though_every_shard_is_across_the_split(tmp_path):
    """A cluster whose shard has moved before the split is not the case in question, so another is made."""
    cases = (create_across_a_split(tmp_path / str(number)) for number in range(10))
    job = next(job for job, is_apart in cases if is_apart)
    shows(job is None)
    assert job.name == "j"
