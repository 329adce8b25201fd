"""A freeze of every gateway says nothing of the cluster's capacity."""

import pytest

from tests.seats.bench import Bench


@pytest.mark.parametrize("frozen_s", [1.0, 1.3, 2.0])
def test_no_start_is_skipped_once_frozen_gateways_have_caught_up(frozen_s):
    bench = Bench(input=0, every=0.1, deadline=5)
    bench.hire("abc", work_s=0.2)
    bench.run(2)
    job = bench.shards[1].machine.jobs[1]
    for node in bench.nodes.values():
        node.freeze()
    bench.run(frozen_s)
    assert bench.shards[1].leader.overload.is_on
    for node in bench.nodes.values():
        node.recover()
    bench.run(0.2)
    skipped = job.skipped
    bench.run(4)
    assert job.skipped == skipped
