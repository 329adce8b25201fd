"""Holds a job to its budget and rate in the rounds that started without the workers for their floor.

Such rounds take no slots, so any number may be open by the time that workers come. Their seats are then let
go as rounds would have started: the oldest first, at the job's rate, as slots come free, and within budget.
A round that has begun must finish, so one begins with too few workers only if the budget has room.
"""

import heapq
from dataclasses import dataclass, field

from tallyhouse.model.job import Need
from tallyhouse.rounds.leading.open_rounds import OpenRound, OpenRounds, Seating
from tallyhouse.rounds.leading.presence.fleet import Fleet
from tallyhouse.rounds.replicated.jobs import Jobs
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.timers import LONGEST_GRACE_S
from tallyhouse.wire.bitmaps import Bitmap
from tallyhouse.wire.mesh import job_of

_ALL = -1  # seats, of later waves too
HALF_RUN_ROUNDS = 32  # of a job with a budget, since their other seats may be the costly ones


@dataclass(slots=True)
class _Line:
    """One job's rounds that need the same workers, by their keys."""

    held: dict[int, Bitmap] = field(default_factory=dict)
    order: list[int] = field(default_factory=list)  # a heap of those
    let_go: dict[int, Bitmap] = field(default_factory=dict)  # seats that have yet to get slots


class LateSeats:
    def __init__(self, jobs: Jobs, rounds: OpenRounds, fleet: Fleet) -> None:
        self._jobs, self._rounds, self._fleet = jobs, rounds, fleet
        self._lines: dict[tuple[int, Need], _Line] = {}
        self._unseen: set[int] = set()  # rounds with seats let go since their last look
        self._half_run: dict[int, set[int]] = {}  # by job with a budget: rounds begun with too few workers

    def start(self, open_round: OpenRound, seats: Bitmap, clock: float, rounds: int = 1) -> Bitmap:
        """These seats of a new round, and of so many like it, have workers. Returns those to deal at once."""
        job = self._jobs[job_of(open_round.round.key)]
        if self._could_not_finish(job, open_round, seats):
            open_round.admitted = 0
            return seats & ~self.hold(open_round, seats)
        self._admit(open_round, seats)
        self._fleet.throttles.rates.dealt(job, seats.bit_count() * rounds, clock)
        return seats

    def hold(self, open_round: OpenRound, seats: Bitmap) -> Bitmap:
        """Of these seats that workers could take, those that must wait. Their round gets a look in turn."""
        key, table = open_round.round.key, open_round.seats
        spec = self._jobs[job_of(key)].spec
        self._unseen.discard(key)
        if open_round.admitted is None:  # another leader started it
            self._admit(open_round, table.seats & ~table.attempts.unsent)
        assert open_round.admitted is not None
        if not (spec.budget or spec.rate):
            open_round.admitted |= seats
        if held := seats & ~open_round.admitted:
            line = self._lines.setdefault((job_of(key), open_round.need), _Line())
            if key not in line.held:
                heapq.heappush(line.order, key)
            line.held[key] = held
            self._fleet.throttles.behind.add(job_of(key))
        return held

    def let_go(self, clock: float) -> None:
        for (job_id, need), line in list(self._lines.items()):
            unplaced = {key: self._unplaced(key, seats) for key, seats in line.let_go.items()}
            line.let_go = {key: seats for key, seats in unplaced.items() if seats}
            if job := self._jobs.get(job_id):
                self._serve(job, need, line, clock)
            if not (job and (line.held or line.let_go)):
                del self._lines[job_id, need]
        self._fleet.throttles.behind = {
            job for (job, _), line in self._lines.items() if self._holds_queue(line, clock)
        }
        awake, half_run, self._half_run = self._rounds.awake, self._half_run, {}
        for job_id, keys in half_run.items():
            if left := {key for key in keys if key in awake and awake[key].admitted != _ALL}:
                self._half_run[job_id] = left

    def _holds_queue(self, line: _Line, clock: float) -> bool:
        """The job's next inputs wait behind held seats, but for missing workers only as in a restart."""
        if not (line.order and (first := self._rounds.awake.get(line.order[0]))):
            return False
        lacks_workers = _admitted(first, (first.admitted or 0) | line.held[line.order[0]]) != _ALL
        return (
            not lacks_workers or clock < first.round.started + LONGEST_GRACE_S + first.round.spec.patience_s
        )

    def _admit(self, open_round: OpenRound, seats: Bitmap) -> None:
        open_round.admitted, key = _admitted(open_round, seats), open_round.round.key
        if open_round.admitted not in (0, _ALL) and self._jobs[job_of(key)].spec.budget:
            self._half_run.setdefault(job_of(key), set()).add(key)

    def _could_not_finish(self, job: Job, open_round: OpenRound, seats: Bitmap) -> bool:
        """Whether these are too few, and the budget might not cover the rest of the rounds that began so."""
        if not (seats and job.spec.budget) or _admitted(open_round, seats) == _ALL:
            return False
        if len(self._half_run.get(job.id, ())) >= HALF_RUN_ROUNDS:
            return True
        share = seats.bit_count() / open_round.round.spec.fanout
        return any(job.spent.get(name, 0) >= most * share for name, most in job.spec.budget.items())

    def _serve(self, job: Job, need: Need, line: _Line, clock: float) -> None:
        supply, rates = self._fleet.total(need), self._fleet.throttles.rates
        room = max(1, supply.room[-1]) - sum(seats.bit_count() for seats in line.let_go.values())
        while line.order:
            if open_round := self._rounds.awake.get(key := line.order[0]):
                seats, begun = line.held[key], open_round.admitted or 0
                may_begin = room > 0 and not (
                    job.over_budget or self._could_not_finish(job, open_round, seats)
                )
                if not (begun or may_begin) or rates.holds_seats(job, clock):
                    return
                self._admit(open_round, begun | seats)
                line.let_go[key] = line.let_go.get(key, 0) | seats
                room -= seats.bit_count()
                rates.dealt_late(job, seats.bit_count(), clock)
                self._unseen.add(key)
                self._rounds.touch([key])
            del line.held[heapq.heappop(line.order)]

    def _unplaced(self, key: int, seats: Bitmap) -> Bitmap:
        if key not in self._rounds.awake:
            self._unseen.discard(key)
            return 0
        return seats if key in self._unseen else seats & self._rounds.awake[key].seats.queued


def _admitted(open_round: OpenRound, with_workers: Bitmap) -> Bitmap:
    """All of a round's seats, if those with workers reach its floor."""
    parts: list[Seating] = [*open_round.parts] or [open_round]
    if all((with_workers & part.seats.seats).bit_count() >= part.round.spec.floor_count for part in parts):
        return _ALL
    return with_workers
