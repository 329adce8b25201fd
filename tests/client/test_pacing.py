"""A flood of submits waits in its client, where it can still be refused."""

import asyncio
from collections import Counter
from types import SimpleNamespace
from unittest.mock import MagicMock

import tallyhouse as th
from tallyhouse.client.connection import Deadline
from tallyhouse.client.job import Job
from tallyhouse.client.judges import Named
from tallyhouse.client.pacing import ALL_SUBMITS, JOB_SUBMITS, Pacer
from tests.rounds.bench import spec_of


class Cluster:
    """It answers nothing until it `answers`. The clock is the test's."""

    def __init__(self):
        self.now, self.sent, self.answers, self._pacer = 0.0, [], asyncio.Event(), Pacer()
        self._connection = MagicMock(timeout=30, store_above=None, call=self._call)
        self._connection.deadline = lambda timeout, what="": Deadline(timeout, what, lambda: self.now)

    async def _call(self, make, reply, deadline):
        self.sent.append(make().call)
        await self.answers.wait()
        return 1

    async def submit(self, job_id, count):
        info = SimpleNamespace(name="job", id=job_id, shard=1, spec=spec_of())
        job = Job(self._connection, info, Named(), self._pacer)
        tasks = [asyncio.create_task(job.submit(0, key=n)) for n in range(count)]
        for _ in range(5):
            await asyncio.sleep(0)
        return tasks


def test_a_flood_is_sent_in_order_and_holds_up_no_other_job():
    async def flood():
        cluster = Cluster()
        tasks = await cluster.submit(1, 3 * JOB_SUBMITS) + await cluster.submit(2, 1)
        assert Counter(call.job for call in cluster.sent) == {1: JOB_SUBMITS, 2: 1}
        cluster.answers.set()
        await asyncio.gather(*tasks)
        assert [int(call.key) for call in cluster.sent if call.job == 1] == list(range(3 * JOB_SUBMITS))

    asyncio.run(flood())


def test_submits_that_have_waited_too_long_are_refused_and_never_sent():
    async def flood():
        cluster = Cluster()
        tasks = [task for job_id in range(1, 11) for task in await cluster.submit(job_id, 500)]
        cluster.now = 16
        cluster.answers.set()
        kinds = Counter(map(type, await asyncio.gather(*tasks, return_exceptions=True)))
        assert kinds == {th.aio.Round: ALL_SUBMITS, th.Overloaded: 5000 - ALL_SUBMITS}
        assert len(cluster.sent) == ALL_SUBMITS

    asyncio.run(flood())
