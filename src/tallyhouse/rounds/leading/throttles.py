"""Holds submitted inputs to their job's `rate`, and to its throttle, and says why.

A job has a throttle only from its first trouble. None is logged, so a new leader learns them again.
"""

import math
from collections.abc import Callable
from functools import partial

from tallyhouse.model.outcome import Code
from tallyhouse.rounds.leading.open_rounds import OpenRound
from tallyhouse.rounds.leading.throttle import Pace, Throttle
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.text import printable
from tallyhouse.wire.bitmaps import Bitmap
from tallyhouse.wire.mesh import job_of, round_key

FORGET_S = 60.0  # after which an unused throttle is dropped
MESSAGE_CHARS = 300
_TRACEBACK_LINES = " ", "Traceback (", "During handling of", "The above exception", "The deadline left"


class Throttles:
    def __init__(self, machine: Machine, served: Callable[[Job], list[str | None]]) -> None:
        """`served` gives the versions that a job could use."""
        self._machine, self._served = machine, served
        self._by_job: dict[int, Throttle] = {}
        self._paces: dict[int, Pace] = {}  # of the jobs with a `rate`
        self._tidied_at = -math.inf

    @property
    def slowed_jobs(self) -> int:
        jobs = self._machine.jobs
        return sum(bool(self.slowdown(jobs[job_id])) for job_id in self._by_job if job_id in jobs)

    def holds(self, job: Job, clock: float) -> bool:
        """Whether the job's next input must wait."""
        if job.spec.rate and job.id in self._paces and clock < self._paces[job.id].next_at:
            return True
        return job.id in self._by_job and self._by_job[job.id].holds(clock)

    def started(self, job: Job, number: int, clock: float) -> None:
        if job.spec.rate:
            self._paces.setdefault(job.id, Pace()).spend(job.spec.fanout, job.spec.rate, clock)
        if throttle := self._by_job.get(job.id):
            throttle.started(number, job.spec.fanout, clock)

    def note_retries(self, open_round: OpenRound, seats: Bitmap, error: str, clock: float) -> None:
        self._note_trouble(open_round, seats, 0, error, clock)

    def note_results(self, open_round: OpenRound, new_errors: list[str], clock: float) -> None:
        table, round_ = open_round.seats, open_round.round
        failed = table.failures.get(Code.HANDLER_ERROR, 0) & ~table.fresh
        if failed and not self._is_on_trial(open_round):
            self._note_trouble(open_round, 0, failed, new_errors[-1] if new_errors else "", clock)
        if throttle := self._by_job.get(job_of(round_.key)):
            answered = table.fresh | table.failures.get(Code.ABSTAINED, 0)
            throttle.note_answers(round_.number, _parts(open_round), answered, clock)

    def slowdown(self, job: Job) -> str:
        """How its tasks' trouble holds the job back, or ""."""
        throttle = self._by_job.get(job.id)
        if throttle is None or throttle.is_free or (not job.queue and job.opened == job.sealed):
            return ""
        if throttle.probing_since is None:
            how = f"it has slowed to {throttle.rate:,.0f} tasks a second, as tasks asked to retry or failed"
        else:
            how = "its tasks all fail or ask to retry, so it starts only probes until one succeeds"
        return f"{how}. The latest said: {throttle.message}" if throttle.message else how

    def explain(self, job: Job) -> str:
        """Why its inputs wait, if that is for its throttle or its rate. Otherwise ""."""
        pace = self._paces.get(job.id)
        is_at_rate = job.spec.rate and job.queue and pace and pace.next_at > self._machine.clock
        return self.slowdown(job) or (f"its rate is {job.spec.rate:g} tasks a second" if is_at_rate else "")

    def tidy(self, clock: float) -> None:
        if clock >= self._tidied_at + FORGET_S:
            self._tidied_at, unused_at = clock, clock - FORGET_S
            self._by_job = {id: each for id, each in self._by_job.items() if each.active_at > unused_at}
            self._paces = {id: each for id, each in self._paces.items() if each.next_at > unused_at}

    def _is_on_trial(self, open_round: OpenRound) -> bool:
        """Whether its version may just be broken. The cure is then another version: see setbacks.py."""
        job = self._machine.jobs[job_of(open_round.round.key)]
        return open_round.need.version != job.last_version and len(self._served(job)) > 1

    def _note_trouble(
        self, open_round: OpenRound, refused: Bitmap, failed: Bitmap, error: str, clock: float
    ) -> None:
        job = self._machine.jobs[job_of(open_round.round.key)]
        if job.id not in self._by_job:
            self._by_job[job.id] = Throttle(job.spec.fanout, job.opened, partial(self._rounds_since, job))
        throttle = self._by_job[job.id]
        throttle.note_trouble(open_round.round.number, _parts(open_round), refused, failed, clock)
        throttle.message = gist(error) or throttle.message

    def _rounds_since(self, job: Job, since: float) -> int:
        """A round stays in memory for some seconds after its seal, which is long enough."""
        number, rounds = job.opened, self._machine.rounds
        while (round_ := rounds.get(round_key(job.id, number))) and round_.started > since:
            number -= 1
        return job.opened - number


def _parts(open_round: OpenRound) -> list[Bitmap]:
    return list(open_round.panel.seats.values()) if open_round.panel else [open_round.seats.seats]


def gist(error: str) -> str:
    """An error's messages on one printable line, without the frames of its traceback."""
    lines = [line for line in error.splitlines() if line and not line.startswith(_TRACEBACK_LINES)]
    return printable("; ".join(lines)[:MESSAGE_CHARS])
