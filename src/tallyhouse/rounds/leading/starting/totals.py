"""What a leader must know of all its jobs together. A change to one does not go through the others."""

from collections import Counter, defaultdict
from typing import NamedTuple

from tallyhouse.limits import ROUND_SEATS
from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.replicated.jobs import Jobs
from tallyhouse.rounds.replicated.state import load_of


class Timing(NamedTuple):
    deadline: float
    every: float | None
    patience_s: float

    @classmethod
    def of(cls, spec: JobSpec) -> "Timing":
        return cls(spec.deadline, spec.every, spec.patience_s)


class Totals:
    def __init__(self, jobs: Jobs) -> None:
        self.timings: Counter[Timing] = Counter()  # of the jobs that may have another round
        self._jobs = jobs
        self._specs: dict[int, JobSpec] = {}  # of the same jobs
        self._loads: dict[str, dict[int, float]] = defaultdict(dict)  # of the periodic ones, by team
        for job_id in jobs:
            self.note(job_id)

    def note(self, job_id: int) -> bool:
        """For a job that may have changed. Returns whether the totals have."""
        job, old = self._jobs.get(job_id), self._specs.get(job_id)
        new = job.spec if job and (job.queue or not job.ended) else None
        if new is old:
            return False
        if old:
            del self._specs[job_id]
            self._loads[old.team].pop(job_id, None)
            self.timings[timing := Timing.of(old)] -= 1
            if not self.timings[timing]:
                del self.timings[timing]
        if new:
            self._specs[job_id] = new
            self.timings[Timing.of(new)] += 1
            if new.every:
                self._loads[new.team][job_id] = load_of(new, ROUND_SEATS)
        return True

    def spec_of(self, job_id: int, coming: dict[int, JobSpec]) -> JobSpec | None:
        """`coming` are on their way to the log, and count if they ask for more."""
        specs = filter(None, (self._specs.get(job_id), coming.get(job_id)))
        return max(specs, key=lambda spec: load_of(spec, ROUND_SEATS), default=None)

    def loads(self, coming: dict[int, JobSpec]) -> dict[str, float]:
        """Seats a second, by team. Likewise."""
        loads = defaultdict(float, {team: sum(theirs.values()) for team, theirs in self._loads.items()})
        for job_id, spec in coming.items():
            logged = self._loads[spec.team].get(job_id, 0.0)
            loads[spec.team] += max(0.0, load_of(spec, ROUND_SEATS) - logged)
        return loads
