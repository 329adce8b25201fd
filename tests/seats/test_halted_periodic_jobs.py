"""A withdrawn input seals though its periodic job starts nothing."""

import pytest

from tallyhouse.wire.calls import ChangeJob
from tests.seats.bench import Bench


@pytest.mark.parametrize("has_election", [False, True])
@pytest.mark.parametrize("every", [0.7, 600])
@pytest.mark.parametrize("halt", ["budget", "pause"])
def test_its_withdrawn_inputs_seal_at_once_and_shift_no_start(halt, every, has_election):
    bench = Bench(fanout=1, every=every, deadline=1, budget={"usd": 1})
    serials = iter(range(1, 9))

    def change(**fields):
        bench.shards[1].leader.command(ChangeJob(job=1, client=b"c", serial=next(serials), **fields), id)
        bench.run(0.01)

    bench.hire("a", work_s=0)
    bench.shards[1].machine.jobs[1].next_start = bench.now + 0.1
    for key in "wxyz":
        bench.submit(key=key)
    bench.run(0.1)
    if halt == "pause":
        change(state="paused")
    else:
        bench.shards[1].machine.jobs[1].spent = {"usd": 1}
    bench.run(2)
    change(cancel=["x", "y"])
    if has_election:
        bench.elect()
    bench.run(0.5)
    assert [(seal.key, seal.cancelled) for seal in bench.seals] == [("w", False), ("x", True), ("y", True)]

    change(state="running", spec={"budget": {"usd": 2}})
    bench.run(1)
    first, job = bench.seals[0], bench.shards[1].machine.jobs[1]
    assert round((job.next_start - first.started) / every, 6) % 1 == 0
    assert [seal.key for seal in bench.seals[3:]] == ["z"] * (every < 1)


def test_a_cancel_before_a_distant_first_start_holds_up_no_seal():
    bench = Bench(fanout=1, every=0.5, deadline=1)
    leader, job = bench.shards[1].leader, bench.shards[1].machine.jobs[1]
    job.next_start = first_start = bench.now + 3600
    leader.command(ChangeJob(job=1, client=b"c", serial=1, state="paused"), id)
    bench.submit(key="k")
    leader.command(ChangeJob(job=1, client=b"c", serial=2, cancel=True), id)
    bench.run(0.5)
    assert [seal.cancelled for seal in bench.seals] == [True] and job.next_start == first_start
