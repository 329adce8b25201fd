"""What will happen to each worker, job and reader. Every process works out the same plan from the seed.

Times are seconds from the start of the timed part.
"""

import math
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tallyhouse.drill import scenario as keys
from tallyhouse.drill.scenario import JobKind, Scenario

ENDINGS = ("silent", "reset", "drain")
WORKER = np.dtype(
    [("pool", "<u2"), ("zone", "<u2"), ("slow", "?"), ("ending", "u1"), ("renewed", "?"),
     ("machine", "<u4"), ("born", "<f8"), ("dies", "<f8")]
)  # fmt: skip
TAIL_S = 2.0  # of load past the last timed deadline, so that its late work has rounds to join
MACHINE_WORKERS = 40  # on each machine, when there are no relays
DRAIN_S = 25.0  # after which a draining worker is killed

Numbers = NDArray[np.intp]
Harm = Literal["killed", "frozen", "cut"]
# What becomes of a machine's relay in an event that picked the relay, or the whole machine.
HARMS: dict[type[keys.Event], Harm] = {
    keys.KillRelays: "killed",
    keys.PauseRelays: "frozen",
    keys.PauseWorkers: "frozen",
    keys.PartitionWorkers: "cut",
}


class Spell(NamedTuple):
    event: keys.WorkerSpell
    workers: Numbers
    machines: list[int]  # that were picked whole, so that workers born on them meanwhile are hit too


class RelayFault(NamedTuple):
    machine: int
    harm: Harm
    start: float
    end: float


class PlannedJob(NamedTuple):
    number: int
    kind: JobKind
    fanout: int
    first: float  # its first round's scheduled start
    closes: float
    lingers_s: float = 0.0  # for which it is only paused then, since closing cancels its queue, which is work


class Plan:
    def __init__(self, scenario: Scenario, relay: int | None = None) -> None:
        """With `relay`, each machine has that many workers and a relay."""
        self.scenario, self.relay = scenario, relay
        self.machines = 0
        self._random = np.random.default_rng(scenario.seed)
        timeline = scenario.timeline()
        settled = max((event.at_s + getattr(event, "for_s", 0) for event in timeline), default=0)
        deadline = max((kind.deadline_s for kind in scenario.jobs), default=0)
        self.begin = -scenario.warmup_s
        self.end = max(scenario.duration_s + deadline, settled) + TAIL_S
        self.last_deadline = self.end + deadline  # jobs close at `end`, and their open rounds finish
        self.workers = np.zeros(0, WORKER)  # the founders are born at minus infinity
        self.spells: list[Spell] = []
        self.relay_faults: list[RelayFault] = []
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
        # The first machines are dealt first, so that as many parts have one each.
        is_added = np.ones(self.machines, bool)
        is_added[self.workers["machine"][self.workers["born"] == -np.inf]] = False
        self.machine_lots = np.lexsort((self._random.permutation(self.machines), is_added)).argsort()

    def hosted(self, part: int, parts: int, host: int, hosts: int) -> NDArray[np.bool_]:
        """The workers of one fleet process. Those behind a relay are in the same part as it."""
        if self.relay:
            in_part = self.machine_lots[self.workers["machine"]] % parts == part
        else:
            in_part = self.lots % parts == part
        mine: NDArray[np.bool_] = in_part & (self.lots // parts % hosts == host)
        return mine

    def relays_in(self, part: int, parts: int) -> Numbers:
        """The machines whose relays run in this part."""
        return np.flatnonzero(self.machine_lots % parts == part) if self.relay else np.zeros(0, np.intp)

    def _apply(self, event: keys.AnyEvent) -> None:
        match event:
            case keys.KillWorkers():
                self._kill(event)
            case keys.AddWorkers():
                self._hire(event.pool, self._moments(event.at_s, event.over_s, event.count))
            case keys.WorkerSpell():
                workers = self._pick(event.at_s, event.fraction, event.pick)
                machines = self._machines_of(workers) if event.pick == "machine" else []
                self.spells.append(Spell(event, workers, machines))
                self._harm_relays(event, machines)
            case keys.RelayEvent():
                self._harm_relays(event, self._machines_of(self._pick(event.at_s, event.fraction, "machine")))
            case keys.StallReaders():
                self._stall(event)
            case keys.ReplaceJobs():
                self._replace_jobs(event)
            case keys.PauseJobs():
                self._pause_jobs(event)

    def _machines_of(self, workers: Numbers) -> list[int]:
        machines: list[int] = np.unique(self.workers["machine"][workers]).tolist()
        return machines

    def _harm_relays(self, event: keys.Event, machines: list[int]) -> None:
        if harm := HARMS.get(type(event)):
            self.relay_faults += [RelayFault(each, harm, event.at_s, event.ends_s) for each in machines]

    def _moments(self, at: float, over: float, count: int) -> NDArray[np.float64]:
        return at + over * self._random.random(count)

    def _hire(self, index: int, born: NDArray[np.float64]) -> None:
        pool = self.scenario.workers[index]
        new = np.zeros(len(born), WORKER)
        new["pool"], new["born"], new["renewed"] = index, born, True
        new["zone"] = np.arange(len(new)) % pool.zones
        new["slow"][self._random.permutation(len(new))[: round(pool.slow.fraction * len(new))]] = True
        size = self.relay or MACHINE_WORKERS
        by_zone = np.argsort(new["zone"], kind="stable")
        new["machine"][by_zone] = self.machines + np.arange(len(new)) // size
        self.machines += math.ceil(len(new) / size)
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

    def _pick(self, at: float, fraction: float, pick: keys.Pick) -> Numbers:
        alive = np.flatnonzero((self.workers["born"] <= at) & (self.workers["dies"] > at))
        if pick == "machine":
            machines = self._random.permutation(self._machines_of(alive))
            chosen = machines[: round(fraction * len(machines))]
            return alive[np.isin(self.workers["machine"][alive], chosen)]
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
        if event.pick == "machine":
            moments = self._kill_machines(event, self._machines_of(victims))[self.workers["machine"][victims]]
        else:
            moments = self._moments(event.at_s, event.over_s, len(victims))
        self.workers["renewed"][victims] = False
        sooner = moments < self.workers["dies"][victims]
        self.workers["dies"][victims[sooner]] = moments[sooner]
        self.workers["ending"][victims[sooner]] = ENDINGS.index(event.how)

    def _kill_machines(self, event: keys.KillWorkers, machines: list[int]) -> NDArray[np.float64]:
        """Return a moment for every machine, at which it dies if it is one of these."""
        moments = self._moments(event.at_s, event.over_s, self.machines)
        harm: Harm = "frozen" if event.how == "silent" else "killed"
        notice_s = DRAIN_S if event.how == "drain" else 0
        for machine in machines:
            self.relay_faults.append(RelayFault(machine, harm, float(moments[machine]) + notice_s, math.inf))
        unborn = np.isin(self.workers["machine"], machines) & (self.workers["born"] > event.at_s)
        self.workers["born"][unborn] = self.workers["dies"][unborn] = math.inf
        return moments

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

    def _pause_jobs(self, event: keys.PauseJobs) -> None:
        kind = self.scenario.jobs[event.kind]
        running = [job for job in self.jobs if job.kind is kind and job.closes == self.end]
        for index in self._some(len(running), event.fraction):
            job = running[index]
            self.jobs[job.number] = job._replace(closes=event.at_s, lingers_s=self.end - event.at_s)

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
