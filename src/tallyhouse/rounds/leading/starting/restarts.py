"""Bounds a job's open rounds while it lacks its floor of workers, and they or others may be on their way.

Such rounds need no slots. Without a bound a whole queue would start, and its deadlines would pass in line.

Yet promise 3 lets no input wait for workers that do not exist, and only time tells whether these do. So while
the job has none at all, its inputs' deadlines run in the queue. If none comes, each round opens in time to
seal, dated from when it could have started. If one comes, they wait for slots as any inputs do.
"""

import math
from collections import deque
from dataclasses import dataclass, field

from tallyhouse.model.job import JobSpec, Need
from tallyhouse.rounds.leading.presence.fleet import Fleet
from tallyhouse.rounds.replicated.jobs import Jobs
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.timers import LONGEST_GRACE_S
from tallyhouse.wire.mesh import round_key

RESTART_ROUNDS = 32  # just after its workers have ended


@dataclass(slots=True)
class _Absence:
    """Of all the workers for a job's next input."""

    spec: JobSpec
    needs: list[Need]
    is_whole: bool = False  # no worker could take any of its inputs
    versions: set[str | None] = field(default_factory=set)  # that those ask for
    paced_until: float = -math.inf  # by its rate
    starts: deque[tuple[int, float]] = field(default_factory=deque)  # of its inputs up to each number

    def note_inputs(self, job: Job, clock: float) -> None:
        """Those that are new could start now."""
        noted = max(job.opened, self.starts[-1][0] if self.starts else 0)
        if (last := min(job.submitted, job.settled + job.most_open)) > noted:
            self.starts.append((last, clock))
            new = [each for each in job.queue[noted - job.opened :] if not each.is_withdrawn]
            self.versions |= {each.version for each in new} | {each.version for each in job.spool.all_terms}


class Restarts:
    def __init__(self, jobs: Jobs, fleet: Fleet) -> None:
        self._jobs, self._fleet = jobs, fleet
        self._ends: dict[tuple[int, str], float] = {}  # of the bound, by job and tag
        self._absences: dict[int, _Absence] = {}  # by job

    def follow(self, job: Job, needs: list[Need], clock: float) -> None:
        """Call it first, with the choices for the job's next input. A slowed job starts few anyway."""
        fleet, spec, absence = self._fleet, job.spec, self._absence(job)
        if any(fleet.total(need).able for need in needs) or fleet.throttles.is_slowed(job.id):
            self._absences.pop(job.id, None)
            return
        had_workers = any((job.id, tag) in self._ends for tag in spec.panel or [""]) or self._had_workers(job)
        if had_workers and not any(fleet.is_away(spec, need) for need in needs):
            if absence is None:
                self._absences = {id: each for id, each in self._absences.items() if id in self._jobs}
                absence = self._absences[job.id] = _Absence(spec, needs)
            absence.note_inputs(job, clock)
        if absence:
            has_no_use = len(absence.versions) <= 1 and not any(fleet.total(need).live for need in needs)
            absence.needs, absence.is_whole = needs, has_no_use or not fleet.total(spec.need).able

    def watch(self, job: Job) -> None:
        """For one that is not in line. A pause or a worker ends its absence all the same."""
        absence = self._absences.get(job.id)
        if absence and (not job.runs or any(self._fleet.total(need).able for need in absence.needs)):
            del self._absences[job.id]

    def most_open(self, job: Job, number: int, tag: str, need: Need, clock: float) -> float:
        """Before that round. `tag` is one of its panel's, or "" if it has none."""
        spec = job.spec.by_tag[tag] if tag else job.spec
        if self._fleet.total(need).able >= spec.floor_count:
            self._ends.pop((job.id, tag), None)
            return math.inf
        if (job.id, tag) not in self._ends and self._had_workers(job):
            self._ends = {key: end for key, end in self._ends.items() if key[0] in self._jobs}
            self._ends[job.id, tag] = clock + LONGEST_GRACE_S + spec.patience_s
        ends = self._ends.get((job.id, tag), -math.inf)
        if (started := self.start_of(job, number, clock)) == clock and self._fleet.is_away(spec, need):
            return 1
        is_early = started > clock - spec.deadline and (clock < ends or self._has_lost_all(job))
        return RESTART_ROUNDS if is_early else math.inf

    def start_of(self, job: Job, number: int, clock: float) -> float:
        """Of that round, if it opens now."""
        if (absence := self._absence(job)) is None:
            return clock
        while absence.starts and absence.starts[0][0] <= job.opened:
            absence.starts.popleft()
        since = next((at for last, at in absence.starts if number <= last), clock)
        return min(clock, max(since, absence.paced_until, job.next_start, clock - job.spec.deadline))

    def opened(self, job: Job, started: float) -> None:
        if job.spec.rate and (absence := self._absences.get(job.id)):
            absence.paced_until = started + job.spec.fanout / job.spec.rate

    def _absence(self, job: Job) -> _Absence | None:
        absence = self._absences.get(job.id)
        return absence if absence and absence.spec is job.spec else None

    def _has_lost_all(self, job: Job) -> bool:
        absence = self._absence(job)
        return absence is not None and absence.is_whole

    def _had_workers(self, job: Job) -> bool:
        """By the log alone, so that neither a pause nor a new leader forgets it.

        With a budget one is enough, as the job would otherwise spend it on part of every round.
        """
        earliest = self._jobs.open.get(round_key(job.id, job.sealed + 1))
        if earliest and earliest.eligible >= (1 if job.spec.budget else job.spec.floor_count):
            return True
        return any(status != "short" for status, _ in job.recent)
