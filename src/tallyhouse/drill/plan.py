"""What will happen to each worker, job and reader. Every process works out the same plan from the seed.

Times are seconds from the start of the timed part.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tallyhouse.drill import scenario as keys
from tallyhouse.drill.scenario import JobKind, Scenario

ENDINGS = ("silent", "reset", "drain")
WORKER = np.dtype(
    [("pool", "<u2"), ("zone", "<u2"), ("slow", "?"), ("ending", "u1"), ("renewed", "?"),
     ("born", "<f8"), ("dies", "<f8")]
)  # fmt: skip
TAIL_S = 2.0  # of load past the last timed deadline, so that its late work has rounds to join


class PlannedJob(NamedTuple):
    number: int
    kind: JobKind
    fanout: int
    first: float  # its first round's scheduled start
    closes: float


class Plan:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        self._random = np.random.default_rng(scenario.seed)
        timeline = scenario.timeline()
        settled = max((event.at_s + getattr(event, "for_s", 0) for event in timeline), default=0)
        deadline = max((kind.deadline_s for kind in scenario.jobs), default=0)
        self.begin = -scenario.warmup_s
        self.end = max(scenario.duration_s + deadline, settled) + TAIL_S
        self.last_deadline = self.end + deadline  # jobs close at `end`, and their open rounds finish
        self.workers = np.zeros(0, WORKER)  # the founders are born at minus infinity
        self.spells: list[tuple[keys.WorkerSpell, NDArray[np.intp]]] = []
        self.jobs: list[PlannedJob] = []
        self.stalls: dict[tuple[int, int], list[tuple[float, float]]] = {}  # by job and reader
        for index, pool in enumerate(scenario.workers):
            self._hire(index, np.full(pool.count, -np.inf))
        for kind in scenario.jobs:
            self._found_jobs(kind)
        self.founding_jobs = len(self.jobs)
        for event in timeline:
            self._renew(event.at_s)
            self._apply(event)
        self._renew(self.end)
        self.lots = self._random.permutation(len(self.workers))  # deals workers to hosts, whatever their fate

    def _apply(self, event: keys.AnyEvent) -> None:
        match event:
            case keys.KillWorkers():
                self._kill(event)
            case keys.AddWorkers():
                self._hire(event.pool, self._moments(event.at_s, event.over_s, event.count))
            case keys.WorkerSpell():
                self.spells.append((event, self._pick(event.at_s, event.fraction, event.pick)))
            case keys.StallReaders():
                self._stall(event)
            case keys.ReplaceJobs():
                self._replace_jobs(event)

    def _moments(self, at: float, over: float, count: int) -> NDArray[np.float64]:
        return at + over * self._random.random(count)

    def _hire(self, index: int, born: NDArray[np.float64]) -> None:
        pool = self.scenario.workers[index]
        new = np.zeros(len(born), WORKER)
        new["pool"], new["born"], new["renewed"] = index, born, True
        new["zone"] = np.arange(len(new)) % pool.zones
        new["slow"][self._random.permutation(len(new))[: round(pool.slow.fraction * len(new))]] = True
        self._add(new)

    def _add(self, new: NDArray[np.void]) -> None:
        means = np.array([pool.lifetime_s or np.inf for pool in self.scenario.workers])[new["pool"]]
        new["dies"] = np.maximum(new["born"], self.begin) + means * self._random.exponential(size=len(new))
        self.workers = np.concatenate([self.workers, new])

    def _renew(self, until: float) -> None:
        """Give each worker whose lifetime has run out a like successor."""
        while len(due := np.flatnonzero(self.workers["renewed"] & (self.workers["dies"] <= until))):
            heirs = self.workers[due]
            heirs["born"] = heirs["dies"]
            self.workers["renewed"][due] = False
            self._add(heirs)

    def _pick(self, at: float, fraction: float, pick: keys.Pick) -> NDArray[np.intp]:
        alive = np.flatnonzero((self.workers["born"] <= at) & (self.workers["dies"] > at))
        order = self._random.permutation(alive)
        if pick != "random" and len(order):
            order = order[np.argsort(self._rank(self.workers[order], pick), kind="stable")]
        return order[: round(fraction * len(order))]

    def _rank(self, workers: NDArray[np.void], pick: keys.Pick) -> NDArray[np.float64]:
        if pick == "zone":
            zone_ranks: NDArray[np.float64] = self._random.random(int(workers["zone"].max()) + 1)[
                workers["zone"]
            ]
            return zone_ranks
        times = [
            (pool.work_ms.median, pool.work_ms.median * pool.slow.factor) for pool in self.scenario.workers
        ]
        medians: NDArray[np.float64] = np.array(times)[workers["pool"], workers["slow"].astype(int)]
        return medians

    def _kill(self, event: keys.KillWorkers) -> None:
        victims = self._pick(event.at_s, event.fraction, event.pick)
        moments = self._moments(event.at_s, event.over_s, len(victims))
        self.workers["renewed"][victims] = False
        sooner = moments < self.workers["dies"][victims]
        self.workers["dies"][victims[sooner]] = moments[sooner]
        self.workers["ending"][victims[sooner]] = ENDINGS.index(event.how)

    def _found_jobs(self, kind: JobKind) -> None:
        for rank in range(kind.count):
            fanout = kind.fanout
            if not isinstance(fanout, int):
                fanout = max(fanout.min, round(fanout.max / (rank + 1) ** fanout.zipf))
            offset = kind.every_s * rank / kind.count if kind.phase == "spread" else 0
            self.jobs.append(PlannedJob(len(self.jobs), kind, fanout, self.begin + offset, self.end))

    def _some(self, count: int, fraction: float) -> list[int]:
        chosen: list[int] = self._random.permutation(count)[: round(fraction * count)].tolist()
        return chosen

    def _stall(self, event: keys.StallReaders) -> None:
        running = [job for job in self.jobs if job.first <= event.at_s < job.closes]
        readers = [(job.number, reader) for job in running for reader in range(job.kind.readers)]
        for index in self._some(len(readers), event.fraction):
            self.stalls.setdefault(readers[index], []).append((event.at_s, event.at_s + event.for_s))

    def _replace_jobs(self, event: keys.ReplaceJobs) -> None:
        """A successor takes up the old job's schedule."""
        running = [job for job in self.jobs if job.first <= event.at_s and job.closes == self.end]
        chosen = self._some(len(running), event.fraction)
        for index, at in zip(
            chosen, self._moments(event.at_s, event.over_s, len(chosen)).tolist(), strict=True
        ):
            old, every = running[index], running[index].kind.every_s
            if at < self.end:
                first = old.first + math.ceil((at - old.first) / every) * every if every else at
                self.jobs[old.number] = old._replace(closes=at)
                self.jobs.append(old._replace(number=len(self.jobs), first=first))

    def worker_seconds(self) -> NDArray[np.float64]:
        """How long each worker lives within the timed part."""
        duration = self.scenario.duration_s
        lives: NDArray[np.float64] = self.workers["dies"].clip(0, duration) - self.workers["born"].clip(
            0, duration
        )
        return lives

    def seats_per_s(self) -> float:
        """A rough load, for sizing the fleet. A closed loop is taken to turn as fast as its workers work."""
        work_s = min((pool.work_ms.median for pool in self.scenario.workers), default=0) / 1000
        running = [job for job in self.jobs if job.closes == self.end]
        return sum(job.fanout / (job.kind.every_s or 2 * work_s + 0.02) for job in running)
