"""What waits for workers in a shard. It is counted from the leader's state, only when someone asks."""

import bisect
import math
from collections import deque
from collections.abc import Iterator, Sequence
from random import Random

from msgspec.structs import replace

from tallyhouse.errors import NotFound
from tallyhouse.model.explaining.progress import Progress
from tallyhouse.model.job import UNDECIDED, JobSpec, Need
from tallyhouse.rounds.leading.leader import Leader
from tallyhouse.rounds.leading.open_rounds import OpenRound, Seating
from tallyhouse.rounds.leading.seating.offers import Offers
from tallyhouse.rounds.leading.seating.panel_offers import PanelOffers
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.state import Job, Round
from tallyhouse.text import counted
from tallyhouse.wire.bitmaps import Bitmap
from tallyhouse.wire.calls import Waiting
from tallyhouse.wire.mesh import job_of, round_key

MARK_S = 0.1  # inputs that come closer together than this are dated together
FRESH_S = 0.1  # for which one count answers everyone,
INPUT_S = 1e-6  # and this much more for each queued input that it went through
ASKING_S = 5.0  # a driver that waits for workers asks again sooner than this


class Arrivals:
    """When one job's inputs came, and since when a driver has been asking it for rounds in vain."""

    def __init__(self) -> None:
        self.asking_since = self.asked_at = -math.inf
        self.version: str | None = UNDECIDED  # that it asks for
        self._marks: deque[tuple[int, float]] = deque()  # a round, and when it and those after it came

    def note_fleet(self, is_too_small: bool, clock: float) -> None:
        """As a call finds it. A driver that has finished makes no more calls, and so asks for no workers."""
        if clock - self.asked_at > ASKING_S:
            self.asking_since = clock
        self.asked_at = clock if is_too_small else -math.inf

    def note_call(self, job: Job, clock: float) -> None:
        """Before any of the call's inputs is taken."""
        marks, next_round = self._marks, job.submitted + 1
        while marks and marks[-1][0] >= next_round:  # no input has come since
            marks.pop()
        if not marks or clock - marks[-1][1] >= MARK_S:
            marks.append((next_round, clock))
        while len(marks) > 1 and marks[1][0] <= job.sealed + 1:
            marks.popleft()

    def time_of(self, number: int) -> float | None:
        """None for a round that an earlier leader took."""
        after = bisect.bisect_right(self._marks, (number, math.inf))
        return self._marks[after - 1][1] if after else None


class Demand:
    """One term's. Times are on the shard's clock, and a wait counts from the start of the term at most."""

    def __init__(self, leader: Leader, machine: Machine, surroundings: Surroundings, clock: float) -> None:
        self.leader = leader
        self._machine, self._began = machine, clock
        self._offers = Offers(
            machine, leader.sessions, leader.fleet, surroundings, leader.rounds.shelf, Random()
        )
        self._arrivals: dict[int, Arrivals] = {}
        self._counted: tuple[float, list[Waiting]] = -math.inf, []  # and first, until when it will do

    def note_call(self, job_id: int, clock: float, version: str | None = UNDECIDED) -> None:
        """A driver is submitting to the job, or asking whether it could."""
        if job := self._machine.jobs.get(job_id):
            if job_id not in self._arrivals:
                self._arrivals = {id: each for id, each in self._arrivals.items() if id in self._machine.jobs}
                self._arrivals[job_id] = Arrivals()
            arrivals = self._arrivals[job_id]
            arrivals.note_call(job, clock)
            arrivals.note_fleet(bool(self.leader.fleet.versions.lack(job, version)), clock)
            arrivals.version = version

    def waiting(self, clock: float) -> list[Waiting]:
        """One for each team, handler and tags that some job needs, whether or not anything waits."""
        if clock >= self._counted[0]:
            pools: dict[tuple[str, tuple[str, ...], str], Waiting] = {}
            for need, seats, since in self._waits(clock):
                pool = pools.setdefault(
                    (need.handler, need.tags, need.team), Waiting(need.handler, need.tags, team=need.team)
                )
                if seats:
                    pool.seats += seats
                    pool.longest = max(pool.longest, clock - since)
            queued = sum(len(job.queue) for job in self._machine.jobs.values())
            self._counted = clock + FRESH_S + INPUT_S * queued, list(pools.values())
        return self._counted[1]

    def explain(self, job: Job, clock: float) -> str:
        """Why a driver is holding its inputs back, or ""."""
        if not self._is_asked(job, clock):
            return ""
        version, spec = self._arrivals[job.id].version, job.spec
        if not (lack := self.leader.fleet.versions.lack(job, version)):
            return ""
        if spec.seats_per_worker > 1:
            return f"it waits for workers: {lack}"
        wanted = replace(spec, version=spec.version or version or None)
        return f"it waits for {counted(spec.floor_count, 'live worker')} with {wanted.worker_needs}"

    def progress(self, job: Job, number: int | None, clock: float) -> Progress:
        """Of a round that has not sealed, or else of the oldest such round."""
        oldest, newest = job.sealed + 1, job.submitted
        number = oldest if number is None else number
        if job.has_settled(number) or number > newest:
            raise NotFound(f"round {number} of {job.name!r} is neither open nor queued")
        progress = self._progress(job, number, clock)
        if number > oldest:
            progress.behind = self._progress(job, oldest, clock)
        else:
            progress.holds_up = job.opened - number if number <= job.opened else 0
        return progress

    def _waits(self, clock: float) -> Iterator[tuple[Need, int, float]]:
        """Some seats that wait for such workers, and since when. A panel's tags wait apart."""
        for job in self._machine.jobs.values():
            if not job.ended:
                for spec in job.spec.by_tag.values() or [job.spec]:
                    yield spec.need, *self._unopened_seats(job, spec, clock)
        rounds = self.leader.rounds
        for quiet in map(rounds.quiet.__getitem__, rounds.quiet.blocked):
            yield (
                quiet.bundle.need,
                (quiet.blocked & ~quiet.fresh).bit_count(),
                self._waits_since(quiet.round),
            )
        for open_round in rounds.awake.values():
            if seats := _seats_without_workers(open_round):
                parts: Sequence[Seating] = open_round.parts or [open_round]
                for part in parts:
                    yield (
                        part.need,
                        (seats & part.seats.seats).bit_count(),
                        self._waits_since(open_round.round),
                    )

    def _waits_since(self, round_: Round) -> float:
        job = self._machine.jobs[job_of(round_.key)]
        return self._came_at(job, round_.number) if job.spec.every is None else round_.started

    def _unopened_seats(self, job: Job, spec: JobSpec, clock: float) -> tuple[int, float]:
        """`spec` is the job's, or that of one of its panel's tags.

        A driver holds its inputs back while too few workers are live. It counts for one round.
        """
        if not job.runs or spec.every is not None:
            return 0, clock
        if self.leader.fleet.throttles.explain(job):  # more workers would not help
            return 0, clock
        withdrawn = [asked.is_withdrawn for asked in job.queue]
        if inputs := withdrawn.count(False) + sum(job.spool.uses[1:]):
            oldest = job.opened + 1 + [*withdrawn, False].index(False)
            return inputs * spec.fanout, self._came_at(job, oldest)
        if self._is_asked(job, clock) and self._live(job, spec) < spec.floor_count:
            return spec.fanout, self._arrivals[job.id].asking_since
        return 0, clock

    def _is_asked(self, job: Job, clock: float) -> bool:
        """Whether it has no open round, and a driver has just found too few workers for one."""
        arrivals = self._arrivals.get(job.id)
        return arrivals is not None and clock - arrivals.asked_at <= ASKING_S and job.opened == job.sealed

    def _live(self, job: Job, spec: JobSpec) -> int:
        """The most seats of a round of `spec` that the workers of one version could take."""
        fleet = self.leader.fleet
        versions = fleet.live_by_version(job.spec)
        supplies = (fleet.total(spec.need.at(version)) for version in versions)
        return max((each.staying if each.seating else each.live for each in supplies), default=0)

    def _came_at(self, job: Job, number: int) -> float:
        time = self._arrivals[job.id].time_of(number) if job.id in self._arrivals else None
        return self._began if time is None else time

    def _progress(self, job: Job, number: int, clock: float) -> Progress:
        if number > job.opened:
            place = number - job.opened - 1
            return Progress(
                job=job.name,
                round=number,
                key=job.queued(number).key,
                state="queued",
                elapsed=clock - self._came_at(job, number),
                deadline=job.spec.deadline,
                seats={"waiting": job.spec.fanout},
                ahead=place,
                cause=self._why_queued(job),
            )
        open_round = self.leader.rounds[round_key(job.id, number)]
        offers = PanelOffers(self._offers) if open_round.panel else self._offers
        round_, labels = open_round.round, offers.labels(open_round)
        return Progress(
            job=job.name,
            round=number,
            key=round_.asked.key,
            state="open",
            elapsed=clock - round_.started,
            deadline=round_.spec.deadline,
            seats={label: seats.bit_count() for label, seats in labels._asdict().items()},
            cause=self.leader.fleet.throttles.slowdown(job),
        )

    def _why_queued(self, job: Job) -> str:
        if job.may_open and (held := self.leader.fleet.versions.why_held(job)):
            return held
        if job.held or job.state == "paused":
            return "the job is paused"
        if job.spec.every is not None:
            return f"the job starts a round every {job.spec.every:g} s"
        if not job.queue:
            return self._machine.jobs.late_work_refusal(job) or "its input is on disk, and waits for memory"
        if job.room <= 0:
            return "the job has as many rounds open as it may"
        blocked = self.leader.why_blocked(job) or self.leader.fleet.throttles.explain(job)
        return blocked or f"it waits for free slots with {job.spec.worker_needs}"


def _seats_without_workers(open_round: OpenRound) -> Bitmap:
    """Those that wait for busy workers, and those for which too few workers are live."""
    table = open_round.seats
    unoffered = table.seats & ~(table.attempts.offered | table.queued) if open_round.lacks else 0
    return (table.blocked | unoffered) & ~table.fresh
