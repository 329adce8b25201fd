"""How many slots the submitted rounds of each need hold, which is what teams get equal shares of."""

import itertools
import math
from collections import Counter, defaultdict
from dataclasses import dataclass
from statistics import fmean

import numpy as np

from tallyhouse.model.job import JobSpec, Need
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.sheets import SEAT_OUTCOME

SAMPLE_ROUNDS = 64  # about so many, whose seats are looked at
ROUND_S = 1e-6  # for which a count will do, for each open round,
JOB_S = 20e-6  # and for each job
TRANSIT_ENTRIES = 1.25  # for which a seat looks unanswered but holds no slot, as its result is on its way,
MOST_GAP_S = 0.15  # counting each as at most this
RATE_S = 1.0  # over which the seats that start are averaged


@dataclass(slots=True)
class Average:
    """Of about the last RATE_S, or of all its time if that is less."""

    value: float = 0.0
    _since: float = math.inf
    _at: float = math.inf

    def add(self, sample: float, clock: float) -> None:
        self._since = min(self._since, clock)
        span_s = min(RATE_S, clock - self._since)
        self.value += (sample - self.value) * (min(1.0, (clock - self._at) / span_s) if span_s else 1.0)
        self._at = clock


class Occupancy:
    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        self._seats: dict[Need, float] = {}  # unanswered ones, by untimed need
        self._rates: dict[Need, float] = {}  # seats a second
        self._gap_s = Average()  # between entries
        self._counted_at = self._good_until = self._entry_at = -math.inf

    def note_entry(self, clock: float) -> None:
        self._gap_s.add(min(MOST_GAP_S, clock - self._entry_at), clock)
        self._entry_at = clock

    def started(self, spec: JobSpec, count: int) -> None:
        if (need := spec.need.untimed) in self._seats:
            self._seats[need] += count * _first_seats(spec)
            self._rates[need] = self._rates.get(need, 0.0) + count * _first_seats(spec) / RATE_S

    def slots(self, spec: JobSpec, opening: Counter[int], clock: float) -> float:
        """With seats that have no worker yet. `opening` has each job's rounds in the entry being made."""
        if clock > self._good_until:
            self._count(opening, clock)
        need, transit_s = spec.need.untimed, TRANSIT_ENTRIES * self._gap_s.value
        return self._seats.setdefault(need, 0.0) - self._rates.get(need, 0.0) * transit_s

    def _count(self, opening: Counter[int], clock: float) -> None:
        machine, unanswered = self._machine, self._sample()
        seats: dict[Need, float] = defaultdict(float)
        for job in machine.jobs.values():
            if job.spec.every is None and (job.open_count or opening[job.id]):
                need, each = job.spec.need.untimed, _first_seats(job.spec)
                seats[need] += job.open_count * unanswered.get(need, each) + opening[job.id] * each
        kept = math.exp((self._counted_at - clock) / RATE_S)
        self._rates = {need: rate * kept for need, rate in self._rates.items() if need in seats}
        self._seats, self._counted_at = seats, clock
        self._good_until = clock + ROUND_S * len(machine.open) + JOB_S * len(machine.jobs)

    def _sample(self) -> dict[Need, float]:
        """The unanswered seats of an open round, on average."""
        machine, samples = self._machine, defaultdict(list)
        step = len(machine.open) // SAMPLE_ROUNDS | 1  # odd, as two teams' rounds may alternate
        for round_ in itertools.islice(machine.open.values(), 0, None, step):
            if (spec := round_.spec).every is None:
                cells = np.frombuffer(machine.sheets[round_.key].cells, SEAT_OUTCOME)
                samples[spec.need.untimed].append(spec.fanout - np.count_nonzero(cells["worker"]))
        return {need: fmean(seats) for need, seats in samples.items()}


def _first_seats(spec: JobSpec) -> int:
    return min(spec.wave or spec.fanout, spec.fanout)
