"""A read of the seals so far ends, though the job seals a round for each one that is read."""

import asyncio

import tallyhouse as th
from tests.web.api import ROUNDS, Api


def test_it_stops_at_the_seal_that_was_the_latest_as_it_began(shared, crew):
    def seal_another(read):
        assert read < 10
        job.submit(0).result(20)
        return read

    async def read_with_await():
        async with th.aio.connect(shared.profile()) as client:
            seals = (await client.job(job.name)).seals(follow=False)
            return [await asyncio.to_thread(seal_another, seal.round) async for seal in seals]

    crew.hire(lambda task, _: 1, 1)
    job, api = crew.job(th.Sum(), fanout=1, deadline=20), Api(shared)
    assert not list(job.seals(follow=False))
    seal_another(0)
    assert [seal_another(seal.round) for seal in job.seals(follow=False)] == [1]
    assert asyncio.run(read_with_await()) == [1, 2]
    assert not list(job.seals(9, follow=False))
    assert [seal["round"] for seal in api("GET", ROUNDS, job=job.name, after=1, until=3)["seals"]] == [2, 3]
    assert not api("GET", ROUNDS, job=job.name, after=3, until=3, wait=30)["seals"]
