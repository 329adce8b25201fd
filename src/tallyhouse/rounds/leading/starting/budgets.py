"""Keeps a job within one task for each of its workers' slots of its budget.

A seat is dealt only while fewer tasks are **counted** than there are slots. While budget is left, those are
the tasks that are **out**: with a worker, or waiting at a gateway. Once it is gone, a task that ends stays
counted. So no more tasks than slots run past the budget, whatever they cost. The next leader finds that
count in the log.

The rest only helps open rounds to finish inside that bound. A round begins if all its waves fit beside the
tasks that begun rounds are **owed**. Near the budget they must fit the slots. Far from it, as the mean cost
of a task shows, more may be owed, or a job with waves would leave most of its slots idle.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from itertools import islice

from tallyhouse.model.notes import Amounts
from tallyhouse.rounds.leading.open_rounds import OpenRound, OpenRounds
from tallyhouse.rounds.leading.presence.fleet import Fleet
from tallyhouse.rounds.leading.presence.sessions import Sessions
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.notes import spent_after
from tallyhouse.rounds.replicated.sheets import receipts
from tallyhouse.rounds.replicated.state import Job, Round
from tallyhouse.wire import bitmaps
from tallyhouse.wire.bitmaps import Bitmap
from tallyhouse.wire.mesh import job_of, round_key

SLACK = 2  # times its tasks, that a queued input must have room for: some fail, or cost more
TRUSTED_TIMES = 8  # as many tasks as have ended, for which their mean cost is relied on
RECOUNTED_ROUNDS = 256  # of a job's, in one count. The others keep their last, which is no lower.
RECALL_S = 1.0  # after a seat has moved, for which its last worker may still run it
MOVE_S = 5.0  # for which room is kept for a seat that would have moved, as it may only just after a refusal
ROUND_S = 50e-6  # for which a count will do, for each of those and each job


@dataclass(slots=True)
class _Purse:
    """Of one job, under this leader."""

    spent_before: Amounts
    spent: Amounts
    # By begun round, the least lately counted first: its tasks that are out, and its first attempts to come.
    tasks: dict[int, tuple[int, int]] = field(default_factory=dict)
    out: int = 0  # in all of those
    to_come: int = 0
    counted: int = 0
    ended: int = 0
    held: dict[int, int] = field(default_factory=dict)  # by round: seats that wait for room
    movers: dict[int, tuple[int, float]] = field(default_factory=dict)  # likewise, to move in, and until when
    doubled: dict[int, tuple[int, float]] = field(default_factory=dict)  # and seats that two workers may have
    is_empty: bool = False

    def note(self, key: int, out: int, to_come: int) -> None:
        self.forget(key)
        self.tasks[key] = out, to_come
        self.out += out
        self.to_come += to_come

    def forget(self, key: int) -> None:
        out, to_come = self.tasks.pop(key, (0, 0))
        self.out -= out
        self.to_come -= to_come

    def owed_room(self, budget: Amounts, slots: int, slack: int) -> float:
        """How many more tasks begun rounds may be owed."""
        most = float(slots)
        if self.ended and not self.is_empty:
            affordable = math.inf
            for name, amount in budget.items():
                if paid := self.spent.get(name, 0) - self.spent_before.get(name, 0):
                    affordable = min(affordable, self.ended * (amount - self.spent[name]) / paid)
            most = min((slots + affordable) / slack, slots + TRUSTED_TIMES * self.ended)
        return most - self.counted - self.to_come


class Budgets:
    def __init__(self, machine: Machine, rounds: OpenRounds, sessions: Sessions, fleet: Fleet) -> None:
        self._jobs, self._rounds, self._sessions, self._fleet = machine.jobs, rounds, sessions, fleet
        self._machine = machine
        self._purses: dict[int, _Purse] = {}  # by job
        self._good_until = -math.inf

    def count(self, entry: Entry) -> None:
        """Call it once the entry has its results and notes, and before any seat is dealt."""
        jobs, notes = self._jobs, defaultdict(list)
        for each in entry.notes:
            if each.note.spent and jobs[job_of(each.key)].spec.budget:
                notes[job_of(each.key)].append(each)
        for job_id, theirs in notes.items():
            self._follow_spend(jobs[job_id], spent_after(jobs[job_id], theirs))
        if entry.clock < self._good_until or not self._purses:
            return
        self._good_until = entry.clock
        self._purses = {id: each for id, each in self._purses.items() if id in jobs and jobs[id].spec.budget}
        for job_id, purse in self._purses.items():
            if job_id not in notes:
                self._follow_spend(jobs[job_id], jobs[job_id].spent)  # its budget may have changed
            self._recount(jobs[job_id], purse, entry.clock)
            self._good_until += ROUND_S * (1 + min(len(purse.tasks), RECOUNTED_ROUNDS))

    def unlogged(self) -> dict[int, int]:
        """For `Entry.past_budget`, once the entry's seats are dealt."""
        counts = {
            id: purse.counted * purse.is_empty for id, purse in self._purses.items() if id in self._jobs
        }
        return {id: count for id, count in counts.items() if count != self._jobs[id].past_budget}

    def rounds_left(self, job: Job) -> float:
        """How many more may begin. One with no workers costs nothing yet."""
        if not job.spec.budget or not (supply := self._fleet.total(job.spec.need)).able:
            return math.inf
        purse, spec = self._purse(job), job.spec
        if purse.is_empty:
            return 0
        whole, first = (
            min(spec.fanout, supply.seats),
            min(spec.wave or spec.fanout, spec.fanout, supply.seats),
        )
        finishing = purse.owed_room(job.spec.budget, supply.slots, SLACK) // whole
        is_idle = not (purse.counted or purse.to_come)
        return max(is_idle, min(finishing, self._room(job, purse) // first))

    def has_room(self, job: Job, tasks: int) -> bool:
        """For so many of rounds that have yet to begin."""
        return not job.spec.budget or tasks <= self._room(job, self._purse(job))

    def can_finish(self, job: Job) -> bool:
        """Whether a round that has opened already may begin. Its deadline runs, so no slack is kept."""
        if not job.spec.budget or not (supply := self._fleet.total(job.spec.need)).able:
            return True
        return min(job.spec.fanout, supply.seats) <= self._purse(job).owed_room(
            job.spec.budget, supply.slots, 1
        )

    def promise(self, job: Job, round_: Round, tasks: int) -> None:
        """It may have so many more."""
        if job.spec.budget and tasks:
            purse = self._purse(job)
            out, to_come = purse.tasks.get(round_.key, (0, 0))
            purse.note(round_.key, out, to_come + tasks)

    def affordable(self, open_round: OpenRound, seats: Bitmap) -> Bitmap:
        """Those of these that may be dealt now. Its round gets another look when there is room for more."""
        key = open_round.round.key
        if not (job := self._jobs[job_of(key)]).spec.budget:
            return seats
        purse, allowed = self._purse(job), bitmaps.lowest(seats, self._room_for(job, open_round))
        if allowed == seats:
            purse.held.pop(key, None)
        else:
            purse.held[key] = (seats & ~allowed).bit_count()
        return allowed

    def movable(self, open_round: OpenRound, dealing: int, seats: Bitmap, clock: float) -> Bitmap:
        """Those of these that may have second workers, beside so many other seats that are being dealt."""
        key = open_round.round.key
        if not (seats and (job := self._jobs[job_of(key)]).spec.budget):
            return seats
        purse = self._purse(job)
        allowed = bitmaps.lowest(
            seats, 0 if purse.is_empty else max(0, self._room_for(job, open_round) - dealing)
        )
        purse.movers[key] = (seats & ~allowed).bit_count(), clock + MOVE_S
        return allowed

    def dealt(self, round_: Round, tasks: int) -> None:
        if tasks and (job := self._jobs[job_of(round_.key)]).spec.budget:
            purse = self._purse(job)
            out, to_come = purse.tasks.get(round_.key, (0, 0))
            purse.note(round_.key, out + tasks, max(0, to_come - tasks))
            purse.counted += tasks

    def _room(self, job: Job, purse: _Purse) -> int:
        """The seats of begun rounds go first."""
        waiting = sum(purse.held.values()) + sum(seats for seats, _ in purse.movers.values())
        return self._fleet.total(job.spec.need).slots - purse.counted - waiting

    def _room_for(self, job: Job, open_round: OpenRound) -> int:
        """It may have opened for other workers than its job now needs."""
        slots = max(self._fleet.total(need).slots for need in (job.spec.need, open_round.need))
        return max(0, slots - self._purse(job).counted)

    def _purse(self, job: Job) -> _Purse:
        """A new one takes every seat for out that the log has no result for."""
        if job.id not in self._purses:
            purse = self._purses[job.id] = _Purse(job.spent, job.spent, is_empty=bool(job.over_budget))
            keys = range(round_key(job.id, job.sealed + 1), round_key(job.id, job.opened + 1))
            undealt = {round_.key for round_ in self._machine.just_opened}
            for key in sorted((dict.keys(self._jobs.open) & keys) - undealt):
                purse.note(key, *self._logged_tasks(key))
            purse.counted = (purse.is_empty and job.past_budget) or purse.out
        return self._purses[job.id]

    def _follow_spend(self, job: Job, spent: Amounts) -> None:
        purse, budget = self._purse(job), job.spec.budget or {}
        purse.spent = spent
        purse.is_empty = any(spent.get(name, 0) >= most for name, most in budget.items())

    def _recount(self, job: Job, purse: _Purse, clock: float) -> None:
        supply, before = self._fleet.total(job.spec.need), purse.out
        for key in purse.tasks.keys() - dict.keys(self._jobs.open):
            purse.forget(key)
        for key in list(islice(purse.tasks, RECOUNTED_ROUNDS)):
            purse.note(key, *self._tasks_of(key, supply.seats))
            if (open_round := self._rounds.awake.get(key)) and open_round.seats.attempts.doubled:
                doubled = open_round.seats.attempts.doubled.bit_count()
                purse.doubled[key] = max(doubled, purse.doubled.get(key, (0, 0))[0]), clock + RECALL_S
        for counts in purse.doubled, purse.movers:
            for key in [key for key, (_, until) in counts.items() if until < clock or key not in purse.tasks]:
                del counts[key]
        if not self._sessions.outlook.taking_over:
            purse.ended += max(0, before - purse.out)
        if not purse.is_empty:
            purse.counted = purse.out + sum(seats for seats, _ in purse.doubled.values())
        purse.held = {key: seats for key, seats in purse.held.items() if key in self._rounds.awake}
        self._rounds.touch(list(islice(purse.held, max(0, supply.slots - purse.counted))))

    def _tasks_of(self, key: int, able: int) -> tuple[int, int]:
        """Those that are out, and the first attempts that are to come."""
        if quiet := self._rounds.quiet.get(key):
            return (quiet.bundle.seats & ~quiet.fresh).bit_count(), 0
        round_, open_round = self._jobs.open[key], self._rounds.awake.get(key)
        if open_round is None:  # it has yet to be taken over
            return self._logged_tasks(key)
        seen = open_round.seats.evidence(self._sessions.outlook)
        answered = seen.fresh | seen.failed & ~seen.retried
        out = (seen.running | seen.queued | seen.doubted | seen.awaited) & ~answered
        dealt = seen.offered | seen.queued | answered
        most = max(round_.spec.fanout, round_.most_seats)
        allowed = (open_round.admitted or (dealt and ~seen.seats)) & bitmaps.every(most)
        return out.bit_count(), min((allowed & ~dealt).bit_count(), able)

    def _logged_tasks(self, key: int) -> tuple[int, int]:
        """The most of each that the log allows."""
        round_ = self._jobs.open[key]
        dealt = min(round_.spec.fanout, round_.eligible * round_.spec.seats_per_worker)
        if round_.seats:
            dealt = round_.spec.fanout - bitmaps.unpack(round_.seat_log.unsent).bit_count()
        later = max(0, round_.most_seats - round_.spec.fanout) if dealt else 0
        return max(0, dealt - receipts(self._machine.sheets[key])), later
