"""A freeze of every gateway says nothing of the cluster's capacity."""

import pytest

from tests.seats.bench import Bench, counts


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


def test_patience_runs_from_an_inventory_that_a_stalled_gateway_read_late():
    bench = Bench(floor=0.3, attempts=1)
    [mover], _ = bench.hire("a"), bench.hire("cc", work_s=0)
    bench.submit()
    bench.run(0.5)
    bench.nodes["a"].kill()
    bench.restart("a")
    bench.run(1.5)
    mover.connect("b")
    bench.run(0.005)  # for its welcome
    bench.nodes["b"].freeze()
    bench.run(0.9)
    mover.freeze()
    bench.nodes["b"].recover()
    bench.run(2)
    mover.frozen = False
    mover.answer()
    bench.run(0.5)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}]


def test_an_outages_grace_stands_still_while_the_leader_does():
    bench = Bench(floor=0.3, attempts=1, patience=0.2)
    [slow], _ = bench.hire("a"), bench.hire("bc", work_s=0)
    bench.submit()
    bench.run(0.5)
    for name in "abc":
        bench.nodes[name].kill()
        bench.restart(name)
    bench.run(1)
    bench.run(1, leaders=False)
    bench.run(1.6)
    slow.connect("b")
    slow.answer()
    bench.run(0.5)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}]
