"""One real cluster for each test file, and workers that last for one test."""

import asyncio
import itertools
import uuid

import pytest

import tallyhouse as th
from tallyhouse.client.background import Background
from tallyhouse.node.local import LocalCluster
from tests.worker.hosts import eventually


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), shards=2, gateways=1) as cluster:
        yield cluster


@pytest.fixture
def client(shared):
    with th.connect(shared.profile("admin"), timeout=20) as client:
        yield client


class Crew:
    """Workers for one handler that no other test uses, and jobs that ask them."""

    def __init__(self, cluster, client):
        self.handler = f"h-{uuid.uuid4().hex[:8]}"
        self.outcomes = []
        self._cluster, self._client = cluster, client
        self._loop, self._hired, self._jobs = Background(), 0, itertools.count()

    def hire(self, answer, count=10, version=None, **options):
        """`answer(task, number)` may be async. Workers are named w0, w1, ... and alternate between zones."""
        for number in range(self._hired, self._hired + count):
            profile, zone = self._cluster.profile("worker"), ("east", "west")[number % 2]
            worker = th.Worker(profile, name=f"w{number}", zone=zone, **options)
            worker.on_outcome(self.outcomes.append)

            @worker.handler(self.handler, version=version)
            async def handle(task, number=number):
                value = answer(task, number)
                return await value if asyncio.iscoroutine(value) else value

            self._loop.start(worker.serve())
        self._hired += count
        self._client.wait_for_workers(self._hired, handler=self.handler, timeout=20)

    def definition(self, aggregate, **settings):
        usual = {"handler": self.handler, "fanout": 10, "quorum": 0.8, "floor": 0.5, "deadline": 2}
        return usual | {"aggregate": aggregate} | settings

    def job(self, aggregate, **settings):
        return self._client.job(
            f"{self.handler}-{next(self._jobs)}", **self.definition(aggregate, **settings)
        )

    def dismiss(self):
        self._loop.stop()

    def leave(self):
        """Every worker is gone, and more can be hired."""
        self.dismiss()
        self._loop, self._hired = Background(), 0
        eventually(lambda: self._client.live(handler=self.handler).count == 0)


@pytest.fixture
def crew(shared, client):
    crew = Crew(shared, client)
    yield crew
    crew.dismiss()
