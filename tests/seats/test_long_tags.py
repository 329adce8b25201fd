"""However many and long its jobs' tags are, no message between a leader and a gateway is over a few pages."""

import pytest

from tallyhouse.wire import needs
from tests.seats.bench import Bench
from tests.seats.test_idle_jobs import Measured

PAGE_BYTES, JOBS = 20_000, 12


def tags_of(job):
    return tuple(f"{job}-{n}".ljust(200, "語") for n in range(4))


@pytest.mark.parametrize("have_workers", [False, True])
@pytest.mark.parametrize("width", [2, 8])
def test_a_new_leader_hears_of_workers_beside_busy_panels_with_long_tags(monkeypatch, have_workers, width):
    monkeypatch.setattr(needs, "PAGE_BYTES", PAGE_BYTES)
    bench, panel, sizes = Bench(version="own"), [f"t{n}" for n in range(width)], []
    bench.hire("abc", work_s=0.01, version="own")
    for job in range(2, 2 + JOBS):
        bench.job(job, fanout=0, panel=dict.fromkeys(panel, 1), needs=tags_of(job), version="v", deadline=60)
        if have_workers:
            bench.hire("a", version="v", tags=[*tags_of(job), *panel])
        bench.enqueue(1, job)
    for node in bench.nodes.values():
        node.reports, node.updates = Measured(sizes), Measured(sizes)
    bench.elect()
    bench.submit()
    bench.run(0.5)
    assert [(seal.job_id, seal.fresh) for seal in bench.seals] == [(1, 3)]
    assert max(sizes) < 2.5 * PAGE_BYTES
    shard = bench.shards[1]
    able = [shard.leader.fleet.total(shard.machine.jobs[job].spec.need).able for job in range(2, 2 + JOBS)]
    assert able == [have_workers] * JOBS
