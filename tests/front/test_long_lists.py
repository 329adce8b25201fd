"""A list of jobs may be larger than any frame."""

import pytest

import tallyhouse as th
from tallyhouse import limits
from tallyhouse.node.local import LocalCluster


@pytest.mark.slow
def test_jobs_with_the_largest_definitions_are_all_listed(tmp_path):
    vote = th.Vote([f"{number:0256}" for number in range(1024)])
    names = sorted(f"job-{number}" for number in range(limits.LINK_FRAME_BYTES // (256 * 1024) + 5))
    with (
        LocalCluster(tmp_path, nodes=1, shards=1, gateways=1) as cluster,
        th.connect(cluster.profile()) as client,
    ):
        for name in names:
            client.job(name, handler="h", aggregate=vote, fanout=3, deadline=10)
        assert [job.name for job in client.jobs()] == names
