"""When the rounds of periodic jobs start."""

import heapq
import math
from collections.abc import Iterator

from tallyhouse.rounds.replicated.entry import Skip
from tallyhouse.rounds.replicated.jobs import Jobs
from tallyhouse.rounds.replicated.state import Job

AHEAD_S = 0.16  # a periodic round opens this early at most, so that its tasks can wait to share frames
QUEUED_AHEAD_S = 0.4  # or this, if its input is queued. An election then delays no start.
GATHERED_SHARE = 0.25  # of that, for which it may wait for others: the first in an entry costs the most
ELECTION_S = 1.0  # starts delayed by less than this all run; after a longer gap at most the last one does


class Schedule:
    """Jobs by the time at which each next needs a look."""

    def __init__(self, jobs: Jobs) -> None:
        self._jobs = jobs
        self._at: dict[int, float] = {}
        self._heap: list[tuple[float, int]] = []
        for job in jobs.values():
            self.review(job)

    @property
    def next_at(self) -> float:
        return self._heap[0][0] if self._heap else math.inf

    def review(self, job: Job, not_before: float = 0.0) -> None:
        if job.spec.every is None or not may_start(job):
            return
        at = max(not_before, _opens_by(job))
        if at < self._at.get(job.id, math.inf):
            self._at[job.id] = at
            heapq.heappush(self._heap, (at, job.id))

    def due(self, clock: float) -> Iterator[Job]:
        """Each job is given once, and must be reviewed to come up again."""
        while self._heap and self._heap[0][0] <= clock:
            at, job_id = heapq.heappop(self._heap)
            if self._at.get(job_id) != at:
                continue
            del self._at[job_id]
            job = self._jobs.get(job_id)
            if job is None or job.spec.every is None or not may_start(job):
                continue
            if job.next_start - _ahead(job) > clock:
                self.review(job)
            else:
                yield job


def may_start(job: Job) -> bool:
    return job.has_input and job.is_free_to_start


def starts(job: Job, clock: float, blocked: bool) -> tuple[Skip | None, list[float]]:
    """The starts to pass over, then the scheduled start of each round to open now."""
    spec = job.spec
    room = 0 if blocked else job.may_open
    if job.input is None:
        room = min(room, len(job.queue))
    assert spec.every
    count = max(1, math.floor((clock + _ahead(job) - job.next_start) / spec.every) + 1)
    times = range(count)
    if not room:
        times = range(count, count)
    elif clock - job.next_start > ELECTION_S:
        last = job.next_start + (count - 1) * spec.every
        times = range(count - 1 if clock - last < spec.deadline / 2 else count, count)
    skip = Skip(job.id, times.start) if times.start else None
    return skip, [job.next_start + k * spec.every for k in times[:room]]


def _opens_by(job: Job) -> float:
    soonest, step_s = job.next_start - _ahead(job), GATHERED_SHARE * _ahead(job)
    return soonest + -soonest % step_s if job.queue else soonest


def _ahead(job: Job) -> float:
    """Short, next to the period, since a new standing input misses a round that has opened."""
    assert job.spec.every
    return min(QUEUED_AHEAD_S, job.spec.every / 5) if job.queue else min(AHEAD_S, job.spec.every / 10)
