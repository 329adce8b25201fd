"""A gateway's core with real worker cores on one side, and a scripted shard on the other."""

from itertools import chain
from random import Random

import numpy as np

from tallyhouse.gateway.core import Gateway
from tallyhouse.model.job import Need
from tallyhouse.wire.frames import PROTOCOL
from tallyhouse.wire.mesh import CLAIM, RESULT, Ask, Update, round_key
from tallyhouse.wire.spans import Spans
from tallyhouse.wire.worker import Hello
from tallyhouse.worker import results
from tallyhouse.worker.core import WorkerCore

NEED = Need("h", None, ())
SHARD = 1
TICK_S = 0.01


class Bench:
    """Workers are in slots from 1. `rows` and `claims` gather what the shard was told."""

    def __init__(self, workers=3, **hello):
        self.now, self.session = 100.0, (1, 1)
        self.gateway = Gateway("a", b"secret", lambda token: None, Random(0), slots=64)
        self.workers, self.frozen, self.dropped = {}, set(), []
        self.rows, self.claims, self.heard = [], [], {}
        self.update(start=[], needs=[NEED])
        for slot in range(1, workers + 1):
            self.join(slot, **hello)
        self.run(0.1)

    def join(self, slot, core=None, **fields):
        hello = Hello(protocol=PROTOCOL, token="", name=f"w{slot}", handlers=[("h", None)], **fields)
        core = self.workers[slot] = core or WorkerCore(hello, lambda welcome: None)
        self.heard[slot] = b""
        self.gateway.door.connect(slot, self.now)
        self.gateway.receive(Spans.of([(slot, core.connect(self.now + 1))]))

    def update(self, **fields):
        self.gateway.update(SHARD, Update(self.session, clock=self.now, **fields), self.now)

    def ask(self, number, seats, lull_s=2):
        """Open a round. Returns the task of each worker that was given one, by slot."""
        key, data = round_key(1, number), np.arange(seats, dtype="<u4").tobytes()
        times = [self.now + later for later in (0, 2, 0, 30)]
        self.update(
            opened=[key], asks=[Ask(key, data, NEED, "job", b"\x01", *times, self.now, self.now + lull_s)]
        )
        self.run(0.05)
        held = ((slot, task) for slot, core in self.workers.items() for task in core.tasks.values())
        return {slot: task for slot, task in held if task.round == number}

    def ask_again(self, number, seats):
        key, data = round_key(1, number), np.arange(seats, dtype="<u4").tobytes()
        times = [self.now + later for later in (0, 2, 0, 30)]
        self.update(asks=[Ask(key, data, NEED, "job", b"\x01", *times, None)])
        self.run(0.05)

    def finish(self, tasks, value=1):
        for slot, task in tasks.items():
            self.workers[slot].finish(task, results.of_value(value), self.now)
        self.run(0.05)

    def answer(self, outcome):
        """Give every result so far the same outcome."""
        self.update(outcomes=[np.full(len(rows), outcome, "<u4").tobytes() for rows in self.rows])
        self.rows = []
        self.run(0.05)

    def live(self):
        return len(self.gateway.census(self.now).workers) // 8

    def run(self, seconds):
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            awake = {slot: core for slot, core in self.workers.items() if slot not in self.frozen}
            due = [(slot, core.flush(self.now)) for slot, core in awake.items() if core.wake_at <= self.now]
            self.gateway.receive(Spans.of([(slot, data) for slot, data in due if data]))
            for _, report in self.gateway.step(self.now):
                self.rows += [np.frombuffer(report.results, RESULT)] if report.results else []
                self.claims += np.frombuffer(report.claims, CLAIM)[["seat", "state"]].tolist()
            self._deliver()

    def _deliver(self):
        self.gateway.send(self.now)
        mail, door = self.gateway.mail, self.gateway.door
        for slot, data in chain(*mail.writes):
            self.heard[slot] += data
            self.workers[slot].receive(data, self.now)
        self.dropped += door.drops
        mail.writes, door.drops = [], []
