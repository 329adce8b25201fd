"""A trial's logs, read back. A seat is (worker, job, origin, seat number)."""

import math
import statistics
from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple

from tests.promises.child import read_lines
from tests.promises.fleet import BAD

HOLD_S = 0.25  # a worker may keep a result for its next frame, which is this far off at most
RESTART_S = 2.0  # from the end of an outage, for an election and for clients to dial again


class Finding(NamedTuple):
    promise: int
    rule: str
    detail: str
    at: float = 0.0
    starved: bool = False  # about timing, while the machine kept some process from a core or the disk


@dataclass
class Fault:
    kind: str
    nodes: list  # or relays
    began: float
    ended: float
    workers: bool = True  # the workers on its nodes may have gone unheard
    front: bool = True  # its nodes may have been unable to answer clients
    partial: bool = False  # its nodes still had a majority in reach
    outage: bool = False  # no majority was left
    cut_off: bool = False  # its nodes heard nobody
    starving: bool = False  # a process ran only now and then, so that no node could know the count
    aim: list | None = None  # the job and round that were about to seal


def read_folder(folder):
    paths = [*Path(folder).glob("*.log"), *Path(folder).glob("*.fleet")]
    return (line for path in paths for line in read_lines(path))


class Record:
    def __init__(self, lines):
        self.rows = defaultdict(list)
        self.tasks, self.results, self.outcomes = defaultdict(list), {}, defaultdict(list)
        for kind, *fields in lines:
            if kind == "task":
                worker, job, origin, *rest = fields
                self.tasks[job, origin].append((worker, *rest))
                self._forget_if_cancelled(tuple(fields[:4]))
            elif kind == "result":
                self.results.setdefault(tuple(fields[:4]), fields[4:])
            elif kind == "outcome":
                self.outcomes[tuple(fields[:4])].append(fields[4:])
            else:
                self.rows[kind].append(fields)
        self.jobs = {name: SimpleNamespace(**spec) for name, spec in self.rows["job"]}
        self.seals = {(job, n): SimpleNamespace(**seal) for job, n, seal in sorted(self.rows["seal"])}
        self.faults = [Fault(**facts) for (facts,) in self.rows["fault"]]
        self.outages = [fault for fault in self.faults if fault.outage]
        self.ended = self.rows["end"][0][0]

    def _forget_if_cancelled(self, seat):
        """A cancelled task sent nothing, so its seat may be offered to the same worker afresh."""
        if seat in self.outcomes and self.outcomes[seat][-1][3] == "cancelled":
            del self.outcomes[seat]
            self.results.pop(seat, None)

    def faults_in(self, began, ended):
        return [fault for fault in self.faults if fault.began <= ended and began <= fault.ended]

    def outage_in(self, began, ended):
        return any(fault.began <= ended and began <= fault.ended + RESTART_S for fault in self.outages)

    def starved(self, began, ended, by_s, of=None):
        """Whether the machine held some process up for this long, in that time, or one of workers."""
        if of == "workers":
            return self._stalled_s({"workers"}, began, ended) >= by_s
        waits = {"core", "disk", "host"}
        stalled_s = self._stalled_s(waits, began, ended)
        for first, last in self._stalls({"machine"}, began, ended):  # a wait may be the same pause
            stalled_s += max(0, last - first - self._stalled_s(waits, first, last))
        return stalled_s >= by_s

    def _stalls(self, kinds, began, ended):
        spans = ((max(a, began), min(b, ended)) for what, a, b in self.rows["stall"] if what in kinds)
        return [(first, last) for first, last in spans if first < last]

    def _stalled_s(self, kinds, began, ended):
        return sum(last - first for first, last in self._stalls(kinds, began, ended))

    @cached_property
    def lives(self):
        """By process of workers: its size, and (may have begun, had begun, may have ended, had ended)s."""
        lives = {}
        for name, count, action, began, ended in self.rows["fleet"]:
            spans = lives.setdefault(name, (count, []))[1]
            if action in ("start", "thaw"):
                spans.append([began, ended, math.inf, math.inf])
            elif spans[-1][2] == math.inf:
                spans[-1][2:] = began, ended
        return lives

    @cached_property
    def visits(self):
        """By worker: when it or its relay connected, and the node and any relay that it then relied on."""
        own, visits = defaultdict(list), defaultdict(list)
        for worker, way, at in self.rows["connected"]:
            own[worker].append((at, way))
        for worker, connections in own.items():
            for (began, way), (ended, _) in pairwise([*connections, (math.inf, None)]):
                visits[worker].append((began, {*way}))
                visits[worker] += [
                    (at, {node, relay})
                    for relay, node, at in self.rows["linked"]
                    if relay in way and began < at < ended
                ]
        return dict(visits)

    @cached_property
    def let_downs(self):
        """By worker: when it may have earned the bench, and the longest deadline that this covers."""
        found = defaultdict(list)
        for (worker, *_), (at, value) in self.results.items():
            if value in BAD:
                found[worker].append((at, math.inf))
        for (job, round), tasks in self.tasks.items():
            for worker, seat, at, remaining, _ in tasks:
                due, who = at + remaining - HOLD_S, (worker, job, round, seat)
                ends = [self.results.get(who, [math.inf]), *self.outcomes.get(who, ())]
                if min(end[0] for end in ends) > due:
                    found[worker].append((due, self.jobs[job].deadline))
        return found

    def spans_of(self, worker):
        return self.lives[worker.partition("-")[0]][1]

    @cached_property
    def seen_starts(self):
        """Each round's start as the promptest of its workers saw it, which is never before the true one."""
        starts = {}
        for (job, round), tasks in self.tasks.items():
            if deadlines := [at + remaining for _, _, at, remaining, _ in tasks if remaining]:
                starts[job, round] = min(deadlines) - self.jobs[job].deadline
        return starts

    @cached_property
    def starts(self):
        """Each round's scheduled start on this machine's clock.

        A periodic job is held to the first start that its client asked for. No promise ties the shard's clock
        to ours across an outage, so after one, and for submitted rounds, the workers' view sets the offset.
        """
        starts, stretches = {}, defaultdict(list)
        for (name, round), seal in self.seals.items():
            stretches[name, self._outages_before(name, round)].append(seal)
        for (name, outages), seals in stretches.items():
            job, seen = self.jobs[name], self.seen_starts
            offsets = [seen[name, s.round] - s.started for s in seals if (name, s.round) in seen]
            if job.every and not outages:
                offset = job.first - seals[0].started
            else:
                offset = statistics.median(offsets or [math.nan])
            starts |= {(name, seal.round): seal.started + offset for seal in seals}
        return starts

    def _outages_before(self, job, round):
        at = self.seen_starts.get((job, round)) or self.first_read.get((job, round), math.inf)
        return sum(fault.began < at for fault in self.outages)

    @cached_property
    def first_read(self):
        first = {}
        for _, job, round, at, _ in self.rows["read"]:
            first[job, round] = min(at, first.get((job, round), math.inf))
        return first

    def sealed_at(self, job, round):
        return self.starts[job, round] + self.seals[job, round].elapsed

    def held_until(self, job, round):
        """When the job's earlier rounds had all closed, if late work could join this one."""
        late, seal = self.jobs[job].late, self.seals[job, round]
        could_take = late == "carry" or (late == "auto" and seal.key is None)
        return self._in_order_at.get((job, round - 1), 0) if could_take else 0

    @cached_property
    def _in_order_at(self):
        times = {}
        for job, round in sorted(self.seals):
            times[job, round] = max(self.sealed_at(job, round), times.get((job, round - 1), 0))
        return times

    @cached_property
    def holders(self):
        """By seat: the rounds that list it."""
        holders = defaultdict(list)
        for (job, round), seal in self.seals.items():
            for worker, origin, seat in seal.listed:
                holders[worker, job, origin, seat].append(round)
        return dict(holders)
