"""When a job's rounds start, through a real cluster."""

import time

import pytest

import tallyhouse as th
from tallyhouse.wire.api import OpenJob
from tallyhouse.wire.transport.link import Link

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
