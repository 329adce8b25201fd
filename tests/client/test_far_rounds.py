import asyncio

import pytest

import tallyhouse as th


@pytest.mark.slow
@pytest.mark.parametrize("far", [20_270_109, 2**32 - 1])
def test_a_wait_for_a_far_round_fails_no_other(shared, crew, far):
    crew.hire(lambda task, _: asyncio.sleep(task.input / 5, task.input), 1, slots=12)
    name = crew.job(th.Sum(), fanout=1, deadline=20, paused=True).name

    async def drive():
        async with asyncio.timeout(60), th.aio.connect(shared.profile()) as client:
            job = await client.job(name)
            rounds = [await job.submit(n, key=n) for n in range(12)]
            waits = asyncio.gather(*(each.result(ordered=False) for each in rounds))
            await asyncio.sleep(0)
            with pytest.raises(TimeoutError):
                await asyncio.gather(job.seal(far, timeout=4, ordered=False), job.resume())
            return [seal.value for seal in await waits]

    assert asyncio.run(drive()) == list(range(12))
