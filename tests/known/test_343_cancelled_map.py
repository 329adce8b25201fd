import asyncio

import pytest

import tallyhouse as th
from tests.client.test_left_maps import job, keys_of, rows  # noqa: F401
from tests.known.symptom import known, shows

# ruff: noqa: F811


@pytest.mark.slow
@known("a cancel ends `map` at once, with the inputs that it has yet to submit")
def test_the_inputs_that_a_cancelled_map_had_taken_still_run(shared, job):
    taken = []

    async def drive():
        async with asyncio.timeout(40), th.aio.connect(shared.profile()) as client:
            seals = (await client.job(job.name)).map(rows(taken))
            await anext(seals)
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(anext(seals), 0.1)
            await asyncio.sleep(0.1)

    asyncio.run(drive())
    shows(keys_of(job) == taken[:1] != taken)
    assert keys_of(job) == taken
