"""A flood of submits is refused quickly, whether it is one job's or spread over many."""

import asyncio

import pytest

from tallyhouse.cluster import lines
from tallyhouse.wire.calls import BATCH_BYTES, BATCH_INPUTS, Submit


async def refusals(monkeypatch, submits_by_job, answered_jobs, waited_s):
    """The jobs that are refused, when only some have had their answers after that long."""
    monkeypatch.setattr(lines, "monotonic", lambda: 0.0)

    async def answer(job, calls):
        if job not in answered_jobs:
            await asyncio.Event().wait()
        return [1] * len(calls)

    shard = lines.Lines(answer)
    for job, count in submits_by_job.items():
        for _ in range(count):
            shard.join(job, [Submit(job=job, input=b"", request=b"")])
    await asyncio.sleep(0.01)
    monkeypatch.setattr(lines, "monotonic", lambda: waited_s)
    return {job for job in [*submits_by_job, "idle"] if shard.refusal(job)}


MANY = dict.fromkeys(range(100), 20)


@pytest.mark.parametrize(
    ("submits_by_job", "answered_jobs", "waited_s", "refused"),
    [
        pytest.param(MANY | {"light": 2}, (), 0.5, set(MANY), id="spread over many jobs"),
        pytest.param(MANY, (), 0.1, set(), id="a burst that has only just come"),
        pytest.param(MANY, range(60), 0.5, set(), id="answers that keep pace"),
        pytest.param({1: 5, 2: 5}, (), 2.0, set(), id="a stall with few submits"),
        pytest.param({1: 1000, 2: 5}, (), 1.0, {1}, id="one job's"),
    ],
)
def test_who_is_refused(monkeypatch, submits_by_job, answered_jobs, waited_s, refused):
    assert asyncio.run(refusals(monkeypatch, submits_by_job, answered_jobs, waited_s)) == refused


@pytest.mark.parametrize(
    ("count", "size", "is_refused"), [(5, 0, False), (BATCH_INPUTS, 0, True), (2, BATCH_BYTES // 2, True)]
)
def test_submits_behind_a_stalled_batch_are_a_flood_only_if_they_fill_another(
    monkeypatch, count, size, is_refused
):
    async def refusal():
        monkeypatch.setattr(lines, "monotonic", lambda: 0.0)
        shard = lines.Lines(lambda job, calls: asyncio.Event().wait())
        shard.join(1, [Submit(job=1, input=b"", request=b"")])
        await asyncio.sleep(0)
        for _ in range(count):
            shard.join(1, [Submit(job=1, input=bytes(size), request=b"")])
        monkeypatch.setattr(lines, "monotonic", lambda: 2.0)
        return shard.refusal(1)

    assert bool(asyncio.run(refusal())) == is_refused
