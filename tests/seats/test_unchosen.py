"""A run whose driver could choose no version gets one from the shard."""

from collections import Counter

import pytest
from msgspec.structs import replace

from tallyhouse import values
from tallyhouse.rounds.replicated.entry import CheckedSubmit
from tallyhouse.rounds.replicated.versions import unchosen
from tallyhouse.wire.calls import Submit
from tests.replica.test_spools import paused_story, send
from tests.seats.bench import FAIL, Bench


def enqueue(bench, count, first=0, **more):
    for n in range(first, first + count):
        call = Submit(job=1, input=values.encode(n), request=b"%d" % n, key=str(n), is_chosen=True, **more)
        bench.shards[1].leader.command(CheckedSubmit(call, 1 << 30), id)


@pytest.mark.parametrize("elected_s", [0.1, 0.7])
def test_it_keeps_to_one_through_an_election(elected_s):
    bench = Bench()
    bench.hire("abc", work_s=0.2, version="v1")
    bench.hire("abc", work_s=0.2, version="v2")
    enqueue(bench, 20)
    bench.run(elected_s)
    bench.elect()
    bench.run(10)
    assert list(Counter((seal.status, seal.version) for seal in bench.seals).values()) == [20]


def test_a_version_that_is_slow_to_fail_spoils_only_its_trial():
    bench = Bench()
    bench.hire("abc", work_s=0.1, version="sound", slots=32)
    bench.hire("abca", work_s=6, value=FAIL, version="broken", slots=32)
    enqueue(bench, 50)
    bench.run(20)
    got = Counter((seal.status, seal.version) for seal in bench.seals)
    assert got == {("short", "broken"): 8, ("complete", "sound"): 42}


def test_inputs_on_disk_are_bound_too_and_single_submits_are_not():
    with paused_story() as story:
        send(story, [replace(story.submit(f"k{n}"), is_chosen=n % 3 != 2, favours="v") for n in range(9)])
        job = story.leader.apps[1].service.machine.jobs[1]
        assert len(job.spool) == 5
        unchosen.bind(job, job.queue[:1], "v")
        assert [job.queued(number).version for number in range(1, 10)] == ["v", "v", ""] * 3


def opened_before_its_workers(*values, work_s=0.1):
    """The workers of two versions, which give these values, are then first heard of together."""
    bench = Bench(fanout=1)
    enqueue(bench, 30)
    bench.run(1)
    assert bench.shards[1].machine.jobs[1].opened == 30
    bench.nodes["a"].freeze()
    for version, value in enumerate(values):
        bench.hire("aa", work_s=work_s, value=value, version=f"v{version}", slots=4)
    bench.nodes["a"].recover()
    bench.run(12)
    return bench.seals


def test_rounds_that_opened_before_any_worker_keep_to_one_too():
    seals = opened_before_its_workers(1, 1)
    assert Counter((seal.status, seal.version) for seal in seals) == {("complete", seals[0].version): 30}
