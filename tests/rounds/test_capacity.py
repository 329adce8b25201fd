import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.leading.capacity import check_room
from tallyhouse.testing import LocalCluster

LARGE = JobSpec(handler="h", aggregate=th.Sum(), fanout=2000, every=2, deadline=2)
QUICK = replace(LARGE, fanout=10, every=0.5)


@pytest.mark.parametrize(
    ("spec", "gateways", "shards", "most", "whose"),
    [(LARGE, 6, 1, 500, "leader's"), (QUICK, 6, 1, 432, "leader's"), (LARGE, 6, 3, 240, "gateways'")],
)
def test_the_first_job_past_a_limit_is_refused(spec, gateways, shards, most, whose):
    check_room([spec] * (most - 1), spec, None, gateways, shards)
    with pytest.raises(th.Overloaded, match=f"{whose} capacity"):
        check_room([spec] * most, spec, None, gateways, shards)


def test_a_shard_past_its_limit_still_lets_a_job_ask_for_less():
    check_room([LARGE] * 600, replace(LARGE, every=3), LARGE, 6, 3)
    with pytest.raises(th.Overloaded):
        check_room([LARGE] * 600, replace(LARGE, every=1), LARGE, 6, 3)


def test_a_refused_job_leaves_no_trace_and_fits_once_another_is_closed():
    job = {"handler": "h", "aggregate": th.Sum(), "fanout": 65_000, "every": 1, "deadline": 1}
    with LocalCluster(nodes=1, shards=1, gateways=1) as cluster, th.connect(cluster.profile()) as client:
        first = client.job("first", **job)
        with pytest.raises(th.Overloaded, match="65,000 more"):
            client.job("second", **job)
        assert [info.name for info in client.jobs()] == ["first"]
        first.close()
        client.job("second", **job)
