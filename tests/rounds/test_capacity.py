import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.limits import ROUND_SEATS
from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.leading.starting.capacity import check_room
from tallyhouse.rounds.replicated.state import load_of
from tallyhouse.testing import LocalCluster

LARGE = JobSpec(handler="h", aggregate=th.Sum(), fanout=2000, every=2, deadline=2)
QUICK = replace(LARGE, fanout=10, every=0.5)


def loads(spec, jobs):
    return {"": jobs * load_of(spec, ROUND_SEATS)}


@pytest.mark.parametrize(("spec", "most"), [(LARGE, 500), (QUICK, 432)])
def test_the_first_job_past_the_limit_is_refused(spec, most):
    check_room(loads(spec, most - 1), spec, None)
    with pytest.raises(th.Overloaded, match="the limit is 700,000"):
        check_room(loads(spec, most), spec, None)


def test_a_shard_past_its_limit_still_lets_a_job_ask_for_less():
    check_room(loads(LARGE, 600), replace(LARGE, every=3), LARGE)
    with pytest.raises(th.Overloaded):
        check_room(loads(LARGE, 600), replace(LARGE, every=1), LARGE)


def test_a_refused_job_leaves_no_trace_and_fits_once_another_is_closed():
    job = {"handler": "h", "aggregate": th.Sum(), "fanout": 65_000, "every": 0.125, "deadline": 1}
    with LocalCluster(nodes=1, shards=1, gateways=1) as cluster, th.connect(cluster.profile()) as client:
        first = client.job("first", **job)
        with pytest.raises(th.Overloaded, match="526,400 more"):
            client.job("second", **job)
        assert [info.name for info in client.jobs()] == ["first"]
        first.close()
        client.job("second", **job)
