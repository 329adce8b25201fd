"""What the workers of one fleet process share: the loop, the handler, and the record."""

from random import Random
from time import monotonic

import numpy as np

from tallyhouse.config.profile import load_profile
from tallyhouse.drill import records
from tallyhouse.drill.crew import Orders
from tallyhouse.drill.fleet.answers import Questions, fates
from tallyhouse.drill.fleet.loop import Action, Loop, Reach
from tallyhouse.drill.plan import Plan


class Site:
    def __init__(self, plan: Plan, orders: Orders, seed: tuple[int, ...], wake: Action, reach: Reach) -> None:
        self.plan, self.profile = plan, load_profile(orders.worker_profile)
        self.tls, self.relay_of = self.profile.tls(), orders.relay_of
        self.loop = Loop(wake, reach)
        generator = np.random.default_rng(seed)
        self.random = Random(int(generator.integers(1 << 62)))
        self.fates = [fates(pool, generator) for pool in plan.scenario.workers]
        self.questions = Questions(plan)
        self.epoch = monotonic()  # tasks' times count from it, since they are only float32
        self.connected = 0
        self.frames_sent = self.frames_received = 0  # all that one write or read carries counts as one
        self.tasks = bytearray()
        self.spells = bytearray()
        self.identities = bytearray()
        self.nodes: dict[str, int] = {}

    def spell(self, worker: int, kind: int, start: float, end: float, node: str | None = None) -> None:
        place = 0 if node is None else self.nodes.setdefault(node, len(self.nodes))
        self.spells += records.pack_spell(worker, kind, place, start, end)

    def identify(self, worker: int, id: int) -> None:
        self.identities += records.pack_identity(worker, id)
