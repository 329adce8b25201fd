"""Three nodes, a shard's leader, a relay and a few workers, on one made-up clock."""

import heapq
import itertools

from tallyhouse import values
from tallyhouse.aggregates import Collect
from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.replicated.entry import CheckedSubmit
from tallyhouse.wire.calls import CreateJob, Submit
from tests.search.cluster import ADDRESSES, Leader, Node
from tests.search.fleet import RelayHost, Worker
from tests.search.network import TICK_S

ZERO = 100.0  # when the round under test is submitted. Every time that is shown counts from here.
WARM_UP_S = 4.0  # longer than any grace


class World:
    def __init__(self, scene, is_traced):
        self.scene, self.is_traced = scene, is_traced
        self.trace = []
        self._ticks = -round(WARM_UP_S / TICK_S)
        self.now = ZERO + self.elapsed
        self.nodes = {name: Node(self, name) for name in ADDRESSES}
        self.leader = Leader(self)
        self.relay = RelayHost(self) if scene.has_relay else None
        self.workers = []
        self._servers = [*filter(None, [self.relay]), *self.nodes.values(), self.leader]
        self._agenda, self._serials = [], itertools.count()

    @property
    def elapsed(self):
        return self._ticks * TICK_S

    @property
    def seals(self):
        return self.leader.shard.seals

    def note(self, text):
        if self.is_traced and self.elapsed >= 0:
            self.trace.append(f"{self.elapsed:6.2f}  {text}")

    def at(self, elapsed, action):
        """Actions of one tick are taken in the order in which they were given, before any process runs."""
        heapq.heappush(self._agenda, (round(elapsed / TICK_S), next(self._serials), action))

    def hire(self, name, home, answer, **options):
        self.workers.append(worker := Worker(self, name, home, answer, **options))
        return worker

    def create_job(self, job, name, **fields):
        spec = JobSpec(handler="h", aggregate=Collect(), fanout=2, quorum=1.0, **fields)
        self.leader.command(CreateJob(job=job, name=name, spec=spec, input=None))

    def submit(self, job, key):
        call = Submit(job=job, input=values.encode(key), request=f"{job} {key}".encode(), key=key)
        self.leader.command(CheckedSubmit(call, 1 << 30))

    def tick(self):
        self._ticks += 1
        now = self.now = ZERO + self.elapsed
        while self._agenda and self._agenda[0][0] <= self._ticks:
            heapq.heappop(self._agenda)[2]()
        for worker in self.workers:
            worker.step(now)
        for server in self._servers:
            server.step(now)
