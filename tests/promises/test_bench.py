"""Workers that beat normally but do no good."""

import asyncio
import time
from collections import Counter

import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.config.profile import load_profile
from tallyhouse.wire.api import CountLive, Live

pytestmark = pytest.mark.slow

WORKERS, BROKEN, FANOUT = 100, 30, 50


class Crew:
    """Its workers are dealt evenly to the nodes, so none is told to move, which would end its benching."""

    def __init__(self, cluster, how):
        self.how, self.tasks = how, Counter()
        profile = load_profile(cluster.profile("admin"))
        homes = [replace(profile, nodes={name: address}) for name, address in profile.nodes.items()]
        self.workers = [self._worker(number, homes[number % len(homes)]) for number in range(WORKERS)]

    def _worker(self, number, profile):
        worker = th.Worker(profile, name=f"w{number}", grace=1)

        @worker.handler("h")
        async def answer(task):
            self.tasks[task.round, number < BROKEN] += 1
            if task.input == "poison" or (number < BROKEN and self.how == "fail"):
                raise RuntimeError("broken")
            if number < BROKEN and self.how == "hang":
                await asyncio.Event().wait()
            return 1

        return worker

    def share_of_broken(self, rounds):
        return sum(self.tasks[round, True] for round in rounds) / (FANOUT * len(rounds))

    def run(self, story, **settings):
        async def main():
            serving = [asyncio.create_task(worker.serve()) for worker in self.workers]
            async with th.aio.connect() as client:
                await client.wait_for_workers(WORKERS, timeout=30)
                job = await client.job("j", handler="h", aggregate=th.Sum(), fanout=FANOUT, **settings)
                await story(client, job)
            for task in serving:
                task.cancel()
            await asyncio.wait(serving)

        asyncio.run(main())


async def known_count(client):
    """An unknown one, as just after a pause of the machine, lists nobody as benched."""
    while (live := await client.call(CountLive(detail=True), Live)).count is None:
        await asyncio.sleep(0.05)
    return live


async def benched(client):
    return dict((await known_count(client)).benched)


@pytest.mark.parametrize("how", ["fail", "hang"])
@pytest.mark.parametrize(
    ("every", "broken_s"), [(0.4, 0), pytest.param(2, 60, marks=pytest.mark.timeout(300))]
)
def test_they_are_benched_within_ten_rounds_and_work_again_once_repaired(cluster, how, every, broken_s):
    async def story(client, job):
        await job.seal(15 + int(broken_s / every), timeout=90)
        assert crew.share_of_broken(range(11, 16)) < 0.1, str([crew.tasks[n, True] for n in range(1, 46)])
        listed = await benched(client)
        assert set(listed) == {f"w{number}" for number in range(BROKEN)} and all(listed.values())
        assert (await known_count(client)).count == WORKERS
        crew.how, limit = None, time.monotonic() + 60
        while await benched(client):
            assert time.monotonic() < limit
            await asyncio.sleep(0.2)
        first = (await job.info()).opened + 1
        await job.seal(first + 3)
        assert crew.share_of_broken(range(first, first + 4)) > 0.2

    crew = Crew(cluster, how)
    crew.run(story, every=every, deadline=every, quorum=0.8, input=0)


def test_an_input_that_fails_on_everyone_benches_nobody(cluster):
    async def story(client, job):
        await job.seal(20)
        assert not await benched(client)
        await job.set_input("fine")
        seal = await job.seal((await job.info()).opened + 1)
        assert (seal.status, seal.record.unoffered) == ("complete", 0)

    Crew(cluster, None).run(story, every=0.2, deadline=2, input="poison")
