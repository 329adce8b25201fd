"""Limits fall on the job that reached them, through a real cluster of one shard."""

import asyncio
import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

import tallyhouse as th
from tallyhouse import limits
from tallyhouse.backup.survey import survey
from tallyhouse.node.local import LocalCluster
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


def test_a_flood_of_submits_is_taken_or_told_overloaded_and_another_job_goes_on(shared, crew):
    crew.hire(lambda task, number: 1, 1)
    flooded, other = crew.job(th.Sum(), paused=True), crew.job(th.Sum(), fanout=1, deadline=20)

    async def flood():
        async with th.aio.connect(shared.profile()) as client:
            job = await client.job(flooded.name)
            outcomes = []
            while (await job.info()).submitted <= limits.QUEUED_INPUTS:
                assert len(outcomes) < 20 * limits.QUEUED_INPUTS
                wave = map(job.submit, range(16_000))  # over what a node holds at once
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
