"""The needs that gateways count workers for. An idle job has none, and so costs them and its leader nothing.

A job is **watched** while it has work, and for a while after a call that depends on its workers. A need that
is watched again is like a new job's: nothing is concluded from it until gateways have counted it. Up to a
few needs stay watched with no reason, which saves a small shard that round trip. A job that has grades and
names no version is always watched, since a roll-out outdates them.

While any need is left out, gateways also count ANYONE. So a lost gateway's workers are awaited for every job.
"""

import heapq
import math

from tallyhouse.model.job import Need
from tallyhouse.rounds.leading.starting.schedule import may_start
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.wire.mesh import ANYONE

SPARE_NEEDS = 8  # in all, up to which the latest of those with no reason are kept
LINGER_S = 10.0  # after its last work, which is longer than any call waits for workers
AHEAD_S = 3.0  # of a periodic start
REVIEW_S = 1.0


class Watchlist:
    """All its needs are untimed."""

    def __init__(self, machine: Machine, clock: float) -> None:
        self._machine = machine
        self._need_of: dict[int, Need] = {}  # of every job that may have another round
        self._users: dict[Need, int] = {}  # how many of those have each; the latest to be used come last
        self._watched: dict[int, float] = {}  # jobs, each with until when
        self._starts: list[tuple[float, int]] = []  # a heap: when to watch each periodic job that is not
        self._told_at: dict[Need, float] = {}  # when gateways were first asked for each
        self._review_at = -math.inf
        for job in machine.jobs.values():
            self.note_change(job.id, clock)
        self.news(clock)
        self._told_at = dict.fromkeys(self._told_at, -math.inf)  # a takeover has its own wait

    @property
    def needs(self) -> list[Need]:
        return list(self._told_at)

    def told_at(self, need: Need) -> float:
        return self._told_at.get(need.untimed, math.inf)

    def watch(self, job: Job, clock: float) -> None:
        if (need := self._need_of.get(job.id)) is None:
            return
        if job.id not in self._watched:
            self._users[need] = self._users.pop(need)
            if need not in self._told_at:
                self._review_at = -math.inf
        self._watched[job.id] = clock + LINGER_S

    def note_change(self, job_id: int, clock: float) -> None:
        """It is new or gone, or has a new definition or state."""
        self._review_at, job = -math.inf, self._machine.jobs.get(job_id)
        if old := self._need_of.pop(job_id, None):
            self._users[old] -= 1
            if not self._users[old]:
                del self._users[old]
        if job is None or (job.ended and not job.queue):
            self._watched.pop(job_id, None)
            return
        need = self._need_of[job_id] = job.spec.need.untimed
        self._users[need] = self._users.pop(need, 0) + 1
        if job_id not in self._watched:
            self._file(job, clock)

    def news(self, clock: float) -> bool:
        """Whether `needs` has changed since the last call."""
        while self._starts and self._starts[0][0] <= clock:
            if job := self._machine.jobs.get(heapq.heappop(self._starts)[1]):
                self.watch(job, clock)
        if clock < self._review_at:
            return False
        self._review_at, told_at, wanted = clock + REVIEW_S, self._told_at, self._wanted(clock)
        if wanted.keys() == told_at.keys():
            return False
        self._told_at = {need: at for need, at in told_at.items() if need in wanted}
        self._told_at |= {need: clock for need in wanted if need not in told_at}
        return True

    def _wanted(self, clock: float) -> dict[Need, None]:
        for job_id in [job_id for job_id, until in self._watched.items() if until <= clock]:
            del self._watched[job_id]
            if job := self._machine.jobs.get(job_id):
                self._file(job, clock)
        wanted = dict.fromkeys(map(self._need_of.__getitem__, self._watched))
        wanted |= dict.fromkeys(spec.need.untimed for spec in self._machine.open_specs)
        for need in reversed(self._users):
            if need not in wanted and len(wanted) >= SPARE_NEEDS:
                return wanted | {ANYONE: None}
            wanted[need] = None
        return dict.fromkeys(self._users) | wanted

    def _file(self, job: Job, clock: float) -> None:
        """For one that is not watched."""
        is_periodic = job.spec.every is not None and may_start(job)
        is_waiting = may_start(job) and (job.has_queued or job.awaits_workers)
        is_due = is_periodic and job.next_start <= clock + AHEAD_S
        if job.open_count or is_waiting or is_due or follows_versions(job):
            self._watched[job.id] = clock + LINGER_S
        elif is_periodic:
            heapq.heappush(self._starts, (job.next_start - AHEAD_S, job.id))


def follows_versions(job: Job) -> bool:
    """Whether the versions that come and go decide which of its stored grades are read."""
    return job.spec.version is None and job.takes_inputs and bool(job.labels or job.last_labels)
