"""A fleet process: brings its share of the workers to life, follows the plan, and saves the record."""

import gc
import time
from collections import Counter
from math import inf
from time import monotonic

import numpy as np

from tallyhouse.drill import records
from tallyhouse.drill.crew import NOTE_S, Note, Post, Stage, Start, save
from tallyhouse.drill.fleet.site import Site
from tallyhouse.drill.fleet.worker import REACH, Worker
from tallyhouse.drill.plan import Plan, Spell

JOINS_PER_S, TLS_JOINS_PER_S = 10_000, 2000  # of the whole fleet, before the warm-up
LONGEST_RAMP_S = 20.0
OUTCOMES_S = 10.0  # how long the last results may wait for theirs


class Host:
    def __init__(self, post: Post) -> None:
        self._post, orders = post, post.orders
        self._plan = plan = Plan(orders.scenario, orders.relay)
        seed = orders.scenario.seed, orders.part, post.index
        self._site = Site(plan, orders, seed, Worker.wake, REACH)
        self._loop = self._site.loop
        self._mine = plan.hosted(orders.part, orders.parts, post.index, orders.fleets)
        self._workers: dict[int, Worker] = {}
        self._founders = np.flatnonzero(self._mine & (plan.workers["born"] == -inf)).tolist()
        self._cast_until: list[tuple[Spell, float]] = []
        self._zero = inf
        self._told_lag_ms: Counter[int] = Counter()
        self._stage: Stage = "starting"
        self._marks: list[tuple[Counter[int], int, int, float]] = []

    def run(self) -> None:
        loop, now = self._loop, monotonic()
        everyone = sum(pool.count for pool in self._plan.scenario.workers)
        ramp_s = min(everyone / (TLS_JOINS_PER_S if self._site.tls else JOINS_PER_S), LONGEST_RAMP_S)
        for number in self._founders:
            loop.at(now + ramp_s * self._site.random.random(), self._bear, number)
        loop.at(now, self._report)
        while self._post.signals.empty():
            loop.turn()
        start = self._post.signals.get()
        assert isinstance(start, Start)
        self._schedule(start.zero)
        while self._stage != "idle":
            loop.turn()
        self._desert(monotonic())
        self._save()

    def _report(self, _: None, now: float) -> None:
        if self._stage == "starting" and self._site.connected >= len(self._founders):
            self._stage = "ready"
        lag_ms, self._told_lag_ms = (
            max(self._loop.lag_ms - self._told_lag_ms, default=0),
            self._loop.lag_ms.copy(),
        )
        self._post.tell(Note(self._stage, connected=self._site.connected, lag_ms=lag_ms))
        self._loop.at(now + NOTE_S, self._report)

    def _schedule(self, zero: float) -> None:
        self._zero, plan, at = zero, self._plan, self._loop.at
        mine = np.flatnonzero(self._mine)
        for number, (born, dies) in zip(
            mine.tolist(), plan.workers[["born", "dies"]][mine].tolist(), strict=True
        ):
            if -inf < born < plan.end:
                at(zero + born, self._bear, number)
            if dies < plan.end:
                at(zero + dies, self._kill, number)
        for spell in plan.spells:
            at(zero + spell.event.at_s, self._cast, spell)
        at(zero, self._mark)
        at(zero + plan.scenario.duration_s, self._mark)
        at(zero + plan.last_deadline, self._wind_down)

    def _bear(self, number: int, now: float) -> None:
        worker = self._workers[number] = Worker(self._site, number, now)
        for spell, until in self._cast_until:
            if now < until and worker.machine in spell.machines:
                worker.undergo(spell.event, now, until)

    def _kill(self, number: int, now: float) -> None:
        if number in self._workers:
            self._workers[number].die(self._plan.workers["ending"][number], now)
        else:
            self._loop.at(now + NOTE_S, self._kill, number)

    def _cast(self, spell: Spell, now: float) -> None:
        until = now + spell.event.for_s
        self._cast_until.append((spell, until))
        self._loop.digest()
        for number in self._workers.keys() & spell.workers[self._mine[spell.workers]].tolist():
            self._workers[number].undergo(spell.event, now, until)

    def _mark(self, _: None, now: float) -> None:
        site, steady = self._site, self._loop.steady
        frames = site.frames_sent + steady.frames_sent, site.frames_received + steady.frames_received
        self._marks.append((self._loop.lag_ms.copy(), *frames, time.process_time()))

    def _wind_down(self, _: None, now: float) -> None:
        for worker in self._workers.values():
            worker.stop_work(now)
        patient = now < self._zero + self._plan.last_deadline + OUTCOMES_S
        if patient and any(worker.waiting for worker in self._workers.values()):
            self._loop.at(now + 0.1, self._wind_down)
        else:
            self._stage = "idle"

    def _desert(self, now: float) -> None:
        """Its workers send nothing more. An overloaded cluster may still be starting queued inputs."""
        for number, worker in self._workers.items():
            if not worker.dead:
                self._site.spell(number, records.GONE, now, inf)

    def _save(self) -> None:
        site, folder, index = self._site, self._post.folder, self._post.index
        tasks = np.frombuffer(site.tasks, records.TASK)
        for number in np.flatnonzero(self._mine).tolist():
            if number not in self._workers:
                site.spell(number, records.GONE, -inf, inf)
                continue
            tasks["flags"][self._workers[number].write_off()] |= records.STRANDED
            for stall in self._loop.stalls:
                site.spell(number, records.DOUBT, *stall)
        for name in records.TASK_TIMES:
            tasks[name] -= self._zero - site.epoch
        records.save_tasks(folder / f"tasks-{index}.npy", tasks)
        spells = np.frombuffer(site.spells, records.SPELL)
        for side in ("start", "end"):
            spells[side] -= self._zero
        lag_ms, sent, received, cpu_s = (after - before for before, after in zip(*self._marks, strict=True))
        log = records.FleetLog(
            nodes=list(site.nodes), spells=spells.tobytes(), identities=bytes(site.identities),
            lag_ms=dict(lag_ms), frames_sent=sent, frames_received=received, cpu_s=cpu_s,
            stalls=[(start - self._zero, end - self._zero) for start, end in self._loop.stalls],
        )  # fmt: skip
        save(folder / f"fleet-{index}.msgpack", log)


def main(post: Post) -> None:
    gc.disable()  # tasks make no cycles, and a collection would stall thousands of workers
    Host(post).run()
