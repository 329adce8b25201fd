"""Holds a job to its budget and rate in the seats that had no workers when their rounds started.

Such seats take no slots, so any number may be open by the time that workers come. They are then let go as
rounds would have started: the oldest first, at the job's rate, as slots come free, and within budget.

Rounds that have begun go first, and may pass the budget by one task for each slot. So that they can finish,
a round begins below its floor only while the budget could cover its other seats.
"""

import heapq
from collections import Counter
from dataclasses import dataclass, field

from tallyhouse.model.job import Need
from tallyhouse.rounds.leading.open_rounds import OpenRound, OpenRounds, Seating
from tallyhouse.rounds.leading.presence.fleet import Fleet
from tallyhouse.rounds.leading.starting.budgets import Budgets
from tallyhouse.rounds.replicated.jobs import Jobs
from tallyhouse.rounds.replicated.state import Job, Round
from tallyhouse.wire.bitmaps import Bitmap
from tallyhouse.wire.mesh import job_of


@dataclass(slots=True)
class _Line:
    """One job's rounds that need the same workers, by their keys."""

    held: dict[int, Bitmap] = field(default_factory=dict)
    order: list[tuple[int, int]] = field(default_factory=list)  # a heap of those, by `_place`
    let_go: dict[int, Bitmap] = field(default_factory=dict)  # seats that have yet to get slots
    given: Counter[Need] = field(default_factory=Counter)  # all the seats that it has let go


class LateSeats:
    def __init__(self, jobs: Jobs, rounds: OpenRounds, fleet: Fleet, budgets: Budgets) -> None:
        self._jobs, self._rounds, self._fleet, self._budgets = jobs, rounds, fleet, budgets
        self._lines: dict[tuple[int, Need], _Line] = {}
        self._unseen: set[int] = set()  # rounds with seats let go since their last look

    def may_begin(self, round_: Round, tasks: int) -> bool:
        """With others like it. A periodic or restored round opens whatever its job is owed."""
        job = self._jobs[job_of(round_.key)]
        has_waited = round_.spec.every is None and round_.number > job.had_opened
        return self._budgets.has_room(job, tasks) and (has_waited or self._budgets.can_finish(job))

    def start(self, open_round: OpenRound, seats: Bitmap, rounds: list[Round], clock: float) -> Bitmap:
        """These seats of new rounds that are alike have workers. Returns those to deal at once."""
        job = self._jobs[job_of(open_round.round.key)]
        if not rounds:
            return 0
        tasks = seats.bit_count() * len(rounds)
        if _could_not_finish(job, open_round, seats) or not self.may_begin(open_round.round, tasks):
            open_round.admitted = 0
            return seats & ~self.hold(open_round, seats)
        _admit(open_round, seats)
        self._fleet.throttles.rates.dealt(job, tasks, clock)
        for round_ in rounds if job.spec.budget else ():
            self._budgets.promise(job, round_, _with_later_waves(open_round, seats))
            self._budgets.dealt(round_, seats.bit_count())
        return seats

    def hold(self, open_round: OpenRound, seats: Bitmap) -> Bitmap:
        """Of these seats that workers could take, those that must wait. Their round gets a look in turn."""
        key, table = open_round.round.key, open_round.seats
        spec = self._jobs[job_of(key)].spec
        self._unseen.discard(key)
        if not (spec.budget or spec.rate):
            _admit(open_round, open_round.admitted | seats)
            return 0
        dealt = table.queued | table.attempts.sent | table.attempts.redealt | table.fresh  # by any leader
        _admit(open_round, open_round.admitted | dealt)
        if held := seats & ~open_round.admitted:
            line = self._lines.setdefault((job_of(key), open_round.need), _Line())
            if key not in line.held:
                heapq.heappush(line.order, (_place(open_round), key))
            line.held[key] = held
            self._fleet.throttles.behind.add(job_of(key))
        return held

    def let_go(self, clock: float) -> None:
        for (job_id, need), line in list(self._lines.items()):
            unplaced = {key: self._unplaced(key, seats) for key, seats in line.let_go.items()}
            line.let_go = {key: seats for key, seats in unplaced.items() if seats}
            if job := self._jobs.get(job_id):
                self._serve(job, line, clock)
            if not (job and (line.held or line.let_go)):
                del self._lines[job_id, need]
        self._fleet.throttles.behind = {
            job for (job, _), line in self._lines.items() if self._holds_queue(line)
        }

    def _holds_queue(self, line: _Line) -> bool:
        """The job's next inputs wait behind held seats, but a single submit not for missing workers."""
        if not (line.order and (first := self._rounds.awake.get(line.order[0][1]))):
            return False
        return _reaches_floor(first, first.admitted | line.held[first.round.key])

    def _serve(self, job: Job, line: _Line, clock: float) -> None:
        rates, unplaced = self._fleet.throttles.rates, Counter[Need]()
        for key, seats in line.let_go.items():
            unplaced += _by_need(self._rounds.awake[key], seats)
        while line.order:
            if open_round := self._rounds.awake.get(key := line.order[0][1]):
                wanted = _by_need(open_round, seats := line.held[key])
                has_room = all(unplaced[need] < max(1, self._fleet.total(need).room[-1]) for need in wanted)
                is_paced = rates.holds_seats(job, open_round.round.number, clock)
                if is_paced or not (has_room and self._can_afford(job, line, open_round)):
                    return
                _admit(open_round, open_round.admitted | seats)
                line.let_go[key] = line.let_go.get(key, 0) | seats
                line.given += wanted
                unplaced += wanted
                rates.dealt_late(job, _with_later_waves(open_round, seats), clock)
                self._budgets.promise(job, open_round.round, _with_later_waves(open_round, seats))
                self._unseen.add(key)
                self._rounds.touch([key])
            del line.held[heapq.heappop(line.order)[1]]

    def _can_afford(self, job: Job, line: _Line, open_round: OpenRound) -> bool:
        seats = line.held[open_round.round.key]
        if not open_round.admitted:
            round_, budgets = open_round.round, self._budgets
            had_workers = round_.eligible >= round_.spec.workers_for(round_.spec.floor_count)
            fits = budgets.can_finish(job) if had_workers else budgets.rounds_left(job) > 0
            return fits and not _could_not_finish(job, open_round, seats)
        wanted = _by_need(open_round, seats).items()
        return not job.over_budget or all(line.given[need] + n <= self._slots(need) for need, n in wanted)

    def _slots(self, need: Need) -> int:
        """The fewest that its workers can have, since gateways count only the free ones."""
        supply = self._fleet.total(need)
        return max(supply.able, supply.room[-1])

    def _unplaced(self, key: int, seats: Bitmap) -> Bitmap:
        if key not in self._rounds.awake:
            self._unseen.discard(key)
            return 0
        return seats if key in self._unseen else seats & self._rounds.awake[key].seats.queued


def _place(open_round: OpenRound) -> int:
    """A periodic job's rate may never have room for its older rounds, so the latest goes first."""
    round_ = open_round.round
    return -round_.number if round_.spec.every and round_.spec.rate else not open_round.admitted


def _admit(open_round: OpenRound, seats: Bitmap) -> None:
    """With them go the seats of its later waves."""
    open_round.admitted = seats and seats | ~open_round.seats.seats


def _with_later_waves(open_round: OpenRound, seats: Bitmap) -> int:
    """How many tasks these seats stand for."""
    fanout = open_round.round.spec.fanout
    return seats.bit_count() * max(fanout, open_round.round.most_seats) // fanout


def _could_not_finish(job: Job, open_round: OpenRound, seats: Bitmap) -> bool:
    """Whether these are too few, and the budget might not cover the rest of the rounds that began so."""
    if not (seats and job.spec.budget) or _reaches_floor(open_round, seats):
        return False
    share = seats.bit_count() / open_round.round.spec.fanout
    return any(job.spent.get(name, 0) >= most * share for name, most in job.spec.budget.items())


def _reaches_floor(open_round: OpenRound, seats: Bitmap) -> bool:
    counts = _by_need(open_round, seats)
    return all(counts[part.need] >= part.round.spec.floor_count for part in _parts(open_round))


def _by_need(open_round: OpenRound, seats: Bitmap) -> Counter[Need]:
    return +Counter({part.need: (seats & part.seats.seats).bit_count() for part in _parts(open_round)})


def _parts(open_round: OpenRound) -> list[Seating]:
    return [*open_round.parts] or [open_round]
