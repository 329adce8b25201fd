"""Holds jobs to their `rate`: starts are spaced out evenly, and no second has more than its share."""

from collections import deque

from tallyhouse.rounds.leading.starting.throttle import Pace
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.wire.mesh import round_key


class _Meter:
    def __init__(self, rate: float) -> None:
        self._rate, self._pace = rate, Pace()
        self._last_second: deque[tuple[float, int]] = deque()  # starts, each with its tasks
        self._tasks = 0  # of those

    def set_rate(self, rate: float, clock: float) -> None:
        """The tasks that have yet to be waited for are waited for at the new one."""
        if rate != self._rate and self._pace.next_at > clock:
            self._pace.next_at = clock + (self._pace.next_at - clock) * self._rate / rate
        self._rate = rate

    def holds(self, clock: float) -> bool:
        self._forget_before(clock - 1)
        return clock < self._pace.next_at or self._tasks >= self._rate

    def spend(self, tasks: int, clock: float) -> None:
        self._forget_before(clock - 1)
        self._pace.spend(tasks, self._rate, clock)
        self._last_second.append((clock, tasks))
        self._tasks += tasks

    def wait_for(self, other: "_Meter", clock: float) -> None:
        self._forget_before(clock - 1)
        if other._tasks >= self._tasks:
            self._last_second, self._tasks = other._last_second.copy(), other._tasks
        self._pace.next_at = max(self._pace.next_at, other._pace.next_at)

    def _forget_before(self, time: float) -> None:
        while self._last_second and self._last_second[0][0] <= time:
            self._tasks -= self._last_second.popleft()[1]


class Rates:
    """A round pays for all its seats as it opens. Those that find workers only later must fit in then too."""

    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        self._openings: dict[int, _Meter] = {}  # by job
        self._seats: dict[int, _Meter] = {}

    def holds(self, job: Job, clock: float) -> bool:
        """Whether its next round must wait."""
        return bool(job.spec.rate) and self._meter(self._openings, job, clock).holds(clock)

    def holds_seats(self, job: Job, number: int, clock: float) -> bool:
        """Of that round. A periodic job's latest goes by its schedule, and the others get what is left."""
        is_paced = bool(job.spec.rate) and (job.spec.every is None or number < job.opened)
        return is_paced and self._meter(self._seats, job, clock).holds(clock)

    def opened(self, job: Job, tasks: int, clock: float) -> None:
        if job.spec.rate:
            self._meter(self._openings, job, clock).spend(tasks, clock)

    def dealt(self, job: Job, tasks: int, clock: float) -> None:
        if job.spec.rate and tasks:
            self._meter(self._seats, job, clock).spend(tasks, clock)

    def dealt_late(self, job: Job, tasks: int, clock: float) -> None:
        """The job's next round waits for these too."""
        self.dealt(job, tasks, clock)
        if job.spec.rate:
            self._openings[job.id].wait_for(self._seats[job.id], clock)

    def tidy(self, unused_at: float) -> None:
        for job_id in list(self._openings):
            if not (self._openings[job_id].holds(unused_at) or self._seats[job_id].holds(unused_at)):
                del self._openings[job_id], self._seats[job_id]

    def _meter(self, meters: dict[int, _Meter], job: Job, clock: float) -> _Meter:
        """New ones begin from the starts in the log, which may be another leader's."""
        assert job.spec.rate
        if job.id not in meters:
            self._openings[job.id], self._seats[job.id] = _Meter(job.spec.rate), _Meter(job.spec.rate)
            for started, seats, workers in self._last_starts(job, clock):
                self._openings[job.id].spend(seats, started)
                self._seats[job.id].spend(min(seats, workers), started)
        meters[job.id].set_rate(job.spec.rate, clock)
        return meters[job.id]

    def _last_starts(self, job: Job, clock: float) -> list[tuple[float, int, int]]:
        """Those of the last second, or else the very last, with their seats and those that had workers."""
        starts: list[tuple[float, int, int]] = []
        for number in range(job.opened, 0, -1):
            round_ = self._machine.rounds.get(round_key(job.id, number))
            if round_ is None or (starts and round_.started <= clock - 1):
                break
            if not round_.asked.is_withdrawn:
                places = round_.eligible * job.spec.seats_per_worker
                starts.append((round_.started, job.spec.fanout, places))
        if job.opened and not starts:  # in a job with no period, `next_start` is left at the last one
            starts.append((min(clock, job.next_start), job.spec.fanout, job.spec.fanout))
        return starts[::-1]
