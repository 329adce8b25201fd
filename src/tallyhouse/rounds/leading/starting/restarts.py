"""Bounds a job's open rounds while it lacks its floor of workers, and they or others may be on their way.

Such rounds need no slots. Without a bound a whole queue would start, and its deadlines would pass in line.
"""

import math

from tallyhouse.model.job import Need
from tallyhouse.rounds.leading.presence.fleet import Fleet
from tallyhouse.rounds.replicated.jobs import Jobs
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.timers import LONGEST_GRACE_S
from tallyhouse.wire.mesh import round_key

RESTART_ROUNDS = 32  # just after its workers have ended


class Restarts:
    def __init__(self, jobs: Jobs, fleet: Fleet) -> None:
        self._jobs, self._fleet = jobs, fleet
        self._ends: dict[tuple[int, str], float] = {}  # of the bound, by job and tag

    def most_open(self, job: Job, tag: str, need: Need, clock: float) -> float:
        """`tag` is one of its panel's, or "" if it has none."""
        spec = job.spec.by_tag[tag] if tag else job.spec
        if self._fleet.total(need).able >= spec.floor_count:
            self._ends.pop((job.id, tag), None)
            return math.inf
        if (job.id, tag) not in self._ends and self._had_workers(job):
            self._ends = {key: end for key, end in self._ends.items() if key[0] in self._jobs}
            self._ends[job.id, tag] = clock + LONGEST_GRACE_S + spec.patience_s
        if self._fleet.is_away(spec, need):
            return 1
        return RESTART_ROUNDS if clock < self._ends.get((job.id, tag), -math.inf) else math.inf

    def _had_workers(self, job: Job) -> bool:
        """By the log alone, so that neither a pause nor a new leader forgets it.

        With a budget one is enough, as the job would otherwise spend it on part of every round.
        """
        earliest = self._jobs.open.get(round_key(job.id, job.sealed + 1))
        if earliest and earliest.eligible >= (1 if job.spec.budget else job.spec.floor_count):
            return True
        return any(status != "short" for status, _ in job.recent)
