"""When a job's rounds start, through a real cluster."""

import asyncio
import time

import pytest

import tallyhouse as th
from tallyhouse.wire.api import OpenJob
from tallyhouse.wire.link import Link
from tests.client.test_questions import Release
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow


def test_a_slow_create_does_not_shift_the_first_start(client, crew, monkeypatch):
    send = Link.call

    async def call(link, call, *rest):
        if isinstance(call, OpenJob) and call.start_in:
            call.start_in += 3600  # as if it had been that long on its way
        return await send(link, call, *rest)

    monkeypatch.setattr(Link, "call", call)
    settings = {"every": 600, "input": 0, "deadline": 0.1}
    job = crew.job(th.Sum(), **settings, start_at=time.time() + 5)
    client.job(job.name, **crew.definition(th.Sum(), **settings), start_at=time.time() + 3600)
    assert job.seal(1, timeout=30).round == 1


@pytest.mark.xfail(strict=True, reason="a job's rounds open in order, since they must seal in order")
def test_an_input_does_not_wait_behind_its_jobs_inputs_for_another_version(crew):
    busy = Release(crew, "v1", lambda task: asyncio.sleep(3600), count=1, slots=1)
    idle = Release(crew, "v2", lambda task: 1, count=1)
    try:
        job = crew.job(th.Sum(), fanout=1, deadline=600)
        for number in range(5):
            job.submit(number, version="v1")
        job.submit(9, version="v2")
        eventually(lambda: idle.inputs, 3)
    finally:
        busy.dismiss()
        idle.dismiss()
