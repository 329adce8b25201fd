"""Keeps a job within one task for each of its workers' slots of its budget.

The rest of a budget is reckoned in tasks, at the **price** that tasks have had. Two rules use that:

- A round begins only if all its waves would fit beside the tasks that begun rounds are **owed**. This leaves
  slack for further attempts and dearer tasks, so that open rounds can finish.
- A seat is dealt only if it fits beside the tasks that are **out**.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from itertools import islice
from typing import NamedTuple

from tallyhouse.model.notes import Amounts
from tallyhouse.rounds.leading.open_rounds import OpenRound, OpenRounds
from tallyhouse.rounds.leading.presence.fleet import Fleet
from tallyhouse.rounds.leading.presence.sessions import Sessions
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.notes import spent_after
from tallyhouse.rounds.replicated.state import Job, Round
from tallyhouse.wire import bitmaps
from tallyhouse.wire.bitmaps import Bitmap
from tallyhouse.wire.mesh import job_of, round_key

SLACK = 2  # times the price, at which a round must fit to begin
TRUSTED_TIMES = 8  # as many tasks as have ended, for which their price is relied on
RECENT_TIMES = 4  # the slots, of tasks that make up a recent price
SAMPLE_ROUNDS = 256  # about so many of a job's, whose seats are counted
ROUND_S = 50e-6  # for which a count will do, for each of those and each job


class _Mark(NamedTuple):
    ended: int  # tasks
    spent: Amounts


@dataclass(slots=True)
class _Purse:
    """Of one job, as of the last count, with the tasks that it has been allowed since."""

    begun: set[int]  # rounds, of which some may have closed
    spent: Amounts
    dealt: int = 0  # with an estimate of earlier leaders',
    inherited: int = 0  # of which so many had ended
    owed: int = 0
    out: int = 0
    slots: int = 0
    has_fitted: bool = True  # all that it was owed fitted its slots, as it reached its budget
    marks: list[_Mark] = field(default_factory=list)  # the last two

    @property
    def ended(self) -> int:
        """Tasks, under this leader."""
        return max(0, self.dealt - self.inherited - self.out)

    def affords(self, budget: Amounts, unpaid: int = 0) -> float:
        """How many more tasks, which is negative past it.

        `unpaid` ones may have yet to spend. But some do so as they start, so the first to end prove little.
        """
        most = math.inf
        for name, amount in budget.items():
            spent, marks = self.spent.get(name, 0), (_Mark(0, {}), *self.marks[:1])
            since = [(spent - then.get(name, 0), self.dealt - ended) for ended, then in marks]
            if price := max(
                paid / max(1, min(tasks, self.slots) / 2, tasks - unpaid) for paid, tasks in since
            ):
                most = min(most, (amount - spent) / price)
        return most


class Budgets:
    def __init__(self, machine: Machine, rounds: OpenRounds, sessions: Sessions, fleet: Fleet) -> None:
        self._jobs, self._rounds, self._sessions, self._fleet = machine.jobs, rounds, sessions, fleet
        self._machine = machine
        self._purses: dict[int, _Purse] = {}  # by job
        self._good_until = -math.inf

    def count(self, entry: Entry) -> None:
        """Call it once the entry has its results and notes."""
        if entry.clock < self._good_until or not self._purses:
            return
        jobs, notes, self._good_until = self._jobs, defaultdict(list), entry.clock
        for each in entry.notes:
            if each.note.spent:
                notes[job_of(each.key)].append(each)
        self._purses = {id: each for id, each in self._purses.items() if id in jobs and jobs[id].spec.budget}
        for job_id, purse in self._purses.items():
            purse.spent = spent_after(jobs[job_id], notes[job_id])
            self._count(jobs[job_id], purse)
            self._good_until += ROUND_S * (1 + min(len(purse.begun), SAMPLE_ROUNDS))

    def rounds_left(self, job: Job) -> float:
        """How many more may begin. One with no workers costs nothing yet."""
        if not job.spec.budget or not (supply := self._fleet.total(job.spec.need)).able:
            return math.inf
        purse, room = self._purse(job), float(supply.slots)
        if trusted := _trusted(job, purse):
            at_price = (room + purse.affords(job.spec.budget, purse.out)) / SLACK
            room = min(at_price, room + trusted)
        is_idle = not purse.owed and purse.affords(job.spec.budget) > 0
        return max(is_idle, (room - purse.owed) // min(job.spec.fanout, supply.able))

    def can_run(self, job: Job) -> bool:
        """Whether one that has opened already may begin. Its deadline runs, so no slack is kept."""
        if not job.spec.budget or not (supply := self._fleet.total(job.spec.need)).able:
            return True
        purse = self._purse(job)
        if purse.owed >= supply.slots + _trusted(job, purse):
            return False
        room = supply.slots + purse.affords(job.spec.budget, purse.out)
        return purse.owed + min(job.spec.fanout, supply.able) <= room

    def promise(self, job: Job, rounds: list[Round], tasks: int) -> None:
        """These rounds may have so many more between them."""
        if job.spec.budget and tasks:
            purse = self._purse(job)
            purse.begun.update(round_.key for round_ in rounds)
            purse.owed += tasks
            purse.has_fitted &= purse.owed <= self._fleet.total(job.spec.need).slots

    def affordable(self, open_round: OpenRound, seats: Bitmap) -> Bitmap:
        """Those of these that may be dealt now."""
        job = self._jobs[job_of(open_round.round.key)]
        if not (job.spec.budget and seats):
            return seats
        purse, slots = self._purse(job), self._fleet.total(job.spec.need).slots
        owed = seats & ~open_round.seats.attempts.offered if purse.has_fitted else 0
        room = min(slots + purse.affords(job.spec.budget) - purse.out, seats.bit_count())
        return owed | bitmaps.lowest(seats & ~owed, max(0, round(room) - owed.bit_count()))

    def dealt(self, round_: Round, tasks: int) -> None:
        if (job := self._jobs[job_of(round_.key)]).spec.budget:
            purse = self._purse(job)
            purse.dealt, purse.out = purse.dealt + tasks, purse.out + tasks

    def _purse(self, job: Job) -> _Purse:
        if job.id not in self._purses:
            keys = range(round_key(job.id, job.sealed + 1), round_key(job.id, job.opened + 1))
            purse = self._purses[job.id] = _Purse(dict.keys(self._jobs.open) & keys, job.spent)
            purse.begun -= {round_.key for round_ in self._machine.just_opened}  # which are yet to be dealt
            sample, step = _sample(purse.begun)
            purse.dealt = _graded(job) * min(job.spec.wave or job.spec.fanout, job.spec.fanout)
            purse.dealt += step * sum(_logged_tasks(self._jobs.open[key]) for key in sample)
            self._count(job, purse)
            purse.has_fitted = purse.owed <= self._fleet.total(job.spec.need).slots
            purse.inherited = purse.dealt - purse.out
        return self._purses[job.id]

    def _count(self, job: Job, purse: _Purse) -> None:
        supply = self._fleet.total(job.spec.need)
        purse.slots = supply.slots
        purse.begun &= dict.keys(self._jobs.open)
        (sample, step), purse.owed, purse.out = _sample(purse.begun), 0, 0
        for key in sample:
            out, to_come = self._tasks_of(key, supply.able)
            purse.out, purse.owed = purse.out + step * out, purse.owed + step * (out + to_come)
        if purse.affords(job.spec.budget or {}) > 0:
            purse.has_fitted = purse.owed <= supply.slots
        if not purse.marks or purse.dealt > purse.marks[-1].ended + RECENT_TIMES * max(
            supply.slots, purse.out
        ):
            purse.marks = [*purse.marks[-1:], _Mark(purse.dealt - purse.out, purse.spent)]

    def _tasks_of(self, key: int, able: int) -> tuple[int, int]:
        """Those that are out, and the first attempts that are to come."""
        if quiet := self._rounds.quiet.get(key):
            return (quiet.bundle.seats & ~quiet.fresh).bit_count(), 0
        round_, open_round = self._jobs.open[key], self._rounds.awake.get(key)
        most = max(round_.spec.fanout, round_.most_seats)
        if open_round is None:  # it has yet to be taken over
            return 0, min(most, round_.eligible)
        seen = open_round.seats.evidence(self._sessions.outlook)
        answered = seen.fresh | seen.failed & ~seen.retried
        out = (seen.running | seen.queued | seen.doubted | seen.awaited) & ~answered
        dealt = seen.offered | seen.queued | answered
        allowed = (open_round.admitted or (dealt and ~seen.seats)) & bitmaps.every(most)
        return out.bit_count(), min((allowed & ~dealt).bit_count(), able)


def _trusted(job: Job, purse: _Purse) -> int:
    """How many tasks beyond its slots it may be owed. Those that ended unanswered show no price."""
    return TRUSTED_TIMES * purse.ended if purse.spent or _graded(job) else 0


def _sample(keys: set[int]) -> tuple[list[int], int]:
    """With how many each stands for."""
    step = len(keys) // SAMPLE_ROUNDS or 1
    return list(islice(keys, 0, None, step)), step


def _logged_tasks(round_: Round) -> int:
    if not round_.seats:
        return min(round_.spec.fanout, round_.eligible)
    unsent, *repeated = map(bitmaps.unpack, [round_.seat_log.unsent, *round_.seat_log.offers])
    return round_.spec.fanout - unsent.bit_count() + sum(seats.bit_count() for seats in repeated)


def _graded(job: Job) -> int:
    return max(0, job.settled - job.short - job.withdrawn)
