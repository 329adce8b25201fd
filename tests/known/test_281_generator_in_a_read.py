import asyncio
import contextlib

import pytest

import tallyhouse as th
from tests.known.symptom import known, shows


@pytest.mark.slow
@known("a seal for an idle source is given in the middle of a read")
def test_an_idle_generator_can_be_closed_once_its_map_is_left(shared, crew):
    crew.hire(lambda task, number: 1, 1)
    name = crew.job(th.Sum(), fanout=1, deadline=20).name

    async def rows():
        yield "first", 0
        await asyncio.Future()

    async def drive():
        async with asyncio.timeout(40), th.aio.connect(shared.profile()) as client:
            job = await client.job(name)
            async with contextlib.aclosing(rows()) as source, contextlib.aclosing(job.map(source)) as seals:
                await anext(seals)

    try:
        asyncio.run(drive())
    except RuntimeError as error:
        shows("already running" in str(error))
        raise
