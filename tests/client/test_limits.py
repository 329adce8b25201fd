"""Limits fall on the job that reached them, through a real cluster of one shard."""

import asyncio
import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

import tallyhouse as th
from tallyhouse import limits
from tallyhouse.backup.survey import survey
from tallyhouse.cluster.lines import FLOOD_INPUTS
from tallyhouse.node.local import LocalCluster
from tallyhouse.rounds.replicated.spooling.spools import MOST_TERMS
from tests.operations.helpers import run
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), shards=1, gateways=1) as cluster:
        yield cluster


def test_large_inputs_past_their_jobs_memory_are_backed_up_and_then_run(shared, crew, tmp_path):
    job, data, accepted = crew.job(th.Sum(), fanout=1, deadline=600), os.urandom(1_000_000), 100
    for number in range(accepted):
        job.submit(data, key=str(number))
    in_memory = limits.JOB_INPUT_BYTES // len(data)
    assert job.submit(data, key="0").round == 1
    assert crew.job(th.Sum(), paused=True).submit(data).round == 1
    run("backup", tmp_path / "backup", "--rate", 1000, "--profile", shared.profile("admin"))
    held = max((len(job.queue), job.submitted) for _, job in survey(tmp_path / "backup").jobs)
    assert held == (in_memory, accepted)
    eventually(lambda: job.info().opened == in_memory, timeout=60)  # a new cluster may still await workers
    job.pause()
    crew.hire(lambda task, number: len(task.input), 4)
    job.seal(in_memory, timeout=60)
    with ThreadPoolExecutor(1) as pool:
        graded = pool.submit(lambda: list(job.map(((f"more-{n}", data) for n in range(70)), window=70)))
        eventually(lambda: job.info().submitted > accepted, timeout=60)
        job.resume()
        assert [seal.value for seal in graded.result(60)] == [len(data)] * 70
    job.delete()


@pytest.mark.timed(alone=True)
def test_a_full_queue_refuses_a_submit_and_has_a_map_say_why_it_waits(shared, crew, caplog):
    """The quickest limit to reach is that on unlike inputs on disk, such as with a `version` each."""
    job = crew.job(th.Sum(), fanout=1, deadline=600, paused=True)
    for number in range(limits.JOB_INPUT_BYTES // 1_000_000 + 1):
        job.submit(bytes(1_000_000), key=str(number))

    async def fill():
        async with th.aio.connect(shared.profile(), timeout=None) as client:
            same = await client.job(job.name)
            for first in range(0, MOST_TERMS + 1, 128):  # too few at once to be a flood
                wave = (same.submit(0, key=f"v{n}", version=str(n)) for n in range(first, first + 128))
                await asyncio.gather(*wave, return_exceptions=True)

    asyncio.run(fill())
    accepted = job.info().submitted
    with pytest.raises(th.Overloaded, match=f"{job.name!r} has inputs queued from"):
        job.submit(0, key="more")

    async def flood():
        async with th.aio.connect(shared.profile()) as client:
            same = await client.job(job.name)
            return await asyncio.gather(*map(same.submit, range(16_000)), return_exceptions=True)

    assert Counter(map(type, asyncio.run(flood()))) == {th.Overloaded: 16_000}
    assert job.submit(bytes(1_000_000), key="0").round == 1 and job.info().submitted == accepted
    crew.hire(lambda task, number: 1, 2)
    with ThreadPoolExecutor(1) as pool:
        graded = pool.submit(lambda: list(job.map({"more": 0})))
        try:
            eventually(lambda: "is waiting: job" in caplog.text, timeout=60)
        finally:
            job.cancel([f"v{number}" for number in range(MOST_TERMS + 128)])
            job.resume()
        assert [seal.value for seal in graded.result(120)] == [1]
    job.delete()


@pytest.mark.timeout(300)
@pytest.mark.timed(alone=True)
def test_a_flood_of_submits_is_taken_or_told_overloaded_and_another_job_goes_on(shared, crew):
    crew.hire(lambda task, number: 1, 1)
    flooded, other = crew.job(th.Sum(), paused=True), crew.job(th.Sum(), fanout=1, deadline=20)

    async def flood():
        async with th.aio.connect(shared.profile()) as client:
            job = await client.job(flooded.name)
            outcomes, before = [], -FLOOD_INPUTS
            while (submitted := (await job.info()).submitted) <= limits.QUEUED_INPUTS:
                assert submitted >= before + FLOOD_INPUTS  # fewer are no flood, however slow the host
                assert len(outcomes) < 20 * limits.QUEUED_INPUTS
                before = submitted
                wave = map(job.submit, range(16_000))  # over what a node holds at once
                async with asyncio.timeout(120):  # or some submit is neither taken nor refused
                    outcomes += await asyncio.gather(*wave, return_exceptions=True)
            return outcomes

    with ThreadPoolExecutor(1) as pool:
        outcomes = pool.submit(asyncio.run, flood())
        while not outcomes.done():
            assert other.submit(0).result(30).value == 1
    kinds = Counter(map(type, outcomes.result()))
    assert kinds.keys() - {th.Overloaded} == {th.aio.Round}
    assert kinds[th.aio.Round] == flooded.info().submitted > limits.QUEUED_INPUTS
    flooded.delete()


def test_update_refuses_a_fan_out_that_a_queued_input_could_not_have_had(crew):
    job = crew.job(th.Sum(), paused=True)
    job.submit(bytes(1_000_000))
    with pytest.raises(th.TooLarge, match="a queued input times the fan-out"):
        job.update(fanout=1000)
    assert job.info().spec.fanout == 10
