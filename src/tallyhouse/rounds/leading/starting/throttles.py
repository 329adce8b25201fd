"""Holds submitted inputs to their job's `rate`, and to its throttle, and says why.

A job has a throttle only from its first trouble. Its rate is logged, and a new leader goes on at that.
An outage of the store needs no probes, which use up inputs, since the leader's node watches the store itself.
"""

import bisect
import math
from collections.abc import Callable
from functools import partial

from tallyhouse.model.outcome import Code
from tallyhouse.model.slowdown import Slowdown
from tallyhouse.model.teams import Viewer, sees_job
from tallyhouse.rounds.leading.closing.samples import end_of_error
from tallyhouse.rounds.leading.open_rounds import OpenRound
from tallyhouse.rounds.leading.quiet import QuietRound
from tallyhouse.rounds.leading.starting.bad_inputs import BadInputs
from tallyhouse.rounds.leading.starting.rates import Rates
from tallyhouse.rounds.leading.starting.throttle import Throttle, is_most
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.text import counted, printable
from tallyhouse.wire.bitmaps import Bitmap
from tallyhouse.wire.mesh import job_of, round_key
from tallyhouse.wire.objects import OUTAGE

FORGET_S = 60.0  # after which an unused throttle is dropped
STORE_WAIT_S = 300.0  # after which a job tries the store again, as only the leader's node may have lost it
MESSAGE_CHARS = 300
TRIAL_ROUNDS = 16  # in which a version may fail before its job slows down
_TRACEBACK_LINES = " ", "Traceback (", "During handling of", "The above exception", "The deadline left"


class Throttles:
    def __init__(
        self,
        machine: Machine,
        served: Callable[[Job], list[str | None]],
        bad_inputs: BadInputs,
        surroundings: Surroundings,
    ) -> None:
        """`served` gives the versions that a job could use."""
        self._machine, self._served, self._bad_inputs = machine, served, bad_inputs
        self._by_job: dict[int, Throttle] = {}
        self._surroundings = surroundings
        self._missed_store: dict[int, float] = {}  # by job: when a task last could not reach it
        self._alarm_at = math.inf  # when this leader first saw the store's present alarm
        self.rates = Rates(machine)
        self.behind: set[int] = set()  # jobs whose open rounds have seats held back: see late_seats.py
        self._trials: dict[tuple[int, str | None], set[int]] = {}  # failed rounds, by job and version
        self._tidied_at = -math.inf
        for job in machine.jobs.values():
            if job.slowdown:
                self._throttle(job).resume(job.slowdown, machine.clock)
        self._logged = set(self._by_job)  # the jobs that may have a slowdown in the log

    def unlogged(self) -> dict[int, Slowdown | None]:
        jobs = list(filter(None, map(self._machine.jobs.get, sorted(self._logged | self._by_job.keys()))))
        now = {job_id: throttle.slowdown for job_id, throttle in self._by_job.items()}
        self._logged = {job.id for job in jobs if job.slowdown or now.get(job.id)}
        return {job.id: now.get(job.id) for job in jobs if job.slowdown != now.get(job.id)}

    def slowed_jobs(self, viewer: Viewer) -> int:
        jobs = filter(None, map(self._machine.jobs.get, self._by_job))
        return sum(bool(self.slowdown(job)) for job in jobs if sees_job(viewer, job.spec.team))

    def paces(self, job: Job) -> bool:
        """Whether each of its inputs may have to wait for the last."""
        return bool(job.spec.rate) or job.id in self._by_job

    def holds(self, job: Job, clock: float) -> bool:
        """Whether the job's next input must wait."""
        if job.id in self.behind or self.rates.holds(job, clock) or self._awaits_store(job, clock):
            return True
        return job.id in self._by_job and self._by_job[job.id].holds(clock)

    def started(self, job: Job, number: int, clock: float) -> None:
        self.rates.opened(job, job.spec.fanout, clock)
        if throttle := self._by_job.get(job.id):
            place = number - job.opened - 1
            is_bad = place < len(job.queue) and self._bad_inputs.failed_alone(job.id, job.queue[place].key)
            throttle.started(number, job.spec.fanout, clock, is_probe=not is_bad)

    def note_retries(self, open_round: OpenRound, seats: Bitmap, error: bytes, clock: float) -> None:
        self._note_trouble(open_round, seats, 0, error, clock)

    def note_results(self, open_round: OpenRound, new_errors: list[str], clock: float) -> None:
        table, round_ = open_round.seats, open_round.round
        failed = table.failures.get(Code.HANDLER_ERROR, 0) & ~table.fresh
        if failed and any(is_most(failed, part) for part in _parts(open_round)):
            job = self._machine.jobs[job_of(round_.key)]
            self._bad_inputs.note_failed(round_, round_key(job.id, job.opened))
        elif table.fresh and all(table.fresh & part for part in _parts(open_round)):
            self._bad_inputs.note_answered(round_)
        if failed and round_ not in self._bad_inputs and not self._is_on_trial(open_round):
            self._note_trouble(open_round, 0, failed, new_errors[-1] if new_errors else "", clock)
        if throttle := self._by_job.get(job_of(round_.key)):
            answered = table.fresh | table.failures.get(Code.ABSTAINED, 0)
            throttle.note_answers(round_.number, _parts(open_round), answered, clock)

    def is_slowed(self, job_id: int) -> bool:
        return job_id in self._by_job and not self._by_job[job_id].is_free

    def reset(self, job_id: int) -> None:
        del self._by_job[job_id]

    def note_quiet(self, rounds: dict[int, QuietRound], clock: float) -> None:
        """They have new results, and no failure."""
        for key, quiet in rounds.items() if self._by_job else ():
            if (throttle := self._by_job.get(job_of(key))) and quiet.bundle.spec.every is None:
                throttle.note_answers(quiet.round.number, [quiet.bundle.seats], quiet.fresh, clock)
        keys = sorted(rounds)
        while keys:  # each job's latest
            if (round_ := rounds[keys[-1]].round).spec.every is None:
                self._bad_inputs.note_answered(round_)
            del keys[bisect.bisect_left(keys, round_.key - round_.number) :]

    def slowdown(self, job: Job) -> str:
        """How its tasks' trouble holds the job back, or ""."""
        return self.trouble(job) if job.queue or job.opened > job.sealed else ""

    def trouble(self, job: Job) -> str:
        """Likewise, even if it has no work left to hold back, as when an outage has failed it all."""
        throttle = self._by_job.get(job.id)
        if throttle is None or throttle.is_free:
            return ""
        if throttle.probing_since is None:
            tasks = counted(round(throttle.rate), "task")
            how = f"it has slowed to {tasks} a second, as tasks asked to retry or failed"
        else:
            how = "its tasks all fail or ask to retry, so it starts only probes until one succeeds"
        if isinstance(throttle.error, bytes):
            throttle.error = end_of_error(throttle.error)
        return f"{how}. The latest said: {said}" if (said := gist(throttle.error)) else how

    def explain(self, job: Job) -> str:
        """Why its inputs wait, if that is for its throttle or its rate. Otherwise ""."""
        if job.queue and self._awaits_store(job, self._machine.clock):
            return f"its queue waits for the store: {self._surroundings.store_alarm}"
        is_at_rate = job.queue and self.rates.holds(job, self._machine.clock)
        throttle, open_rounds = self._by_job.get(job.id), range(job.sealed + 1, job.opened + 1)
        is_felt = throttle and (job.queue or any(map(throttle.had_trouble, open_rounds)))
        slowdown = self.slowdown(job) if is_felt else ""
        return slowdown or (job.spec.rate_limit if is_at_rate else "")

    def tidy(self, clock: float) -> None:
        self._alarm_at = min(self._alarm_at, clock) if self._surroundings.store_alarm else math.inf
        if clock >= self._tidied_at + FORGET_S:
            self._tidied_at, unused_at = clock, clock - FORGET_S
            self._by_job = {id: each for id, each in self._by_job.items() if each.active_at > unused_at}
            self.rates.tidy(unused_at)
            self._missed_store = {
                id: at for id, at in self._missed_store.items() if clock < at + STORE_WAIT_S
            }
            self._trials = {name: rounds for name, rounds in self._trials.items() if name[0] in self._by_job}

    def _awaits_store(self, job: Job, clock: float) -> bool:
        """A backlog with stored objects need not spend an input to learn that it cannot reach them."""
        if not self._surroundings.store_alarm:
            return False
        since = self._missed_store.get(job.id, -math.inf)
        if job.objects and job.queue and not job.queue[0].is_single:
            since = max(since, self._alarm_at)
        return clock < since + STORE_WAIT_S

    def _is_on_trial(self, open_round: OpenRound) -> bool:
        """Whether its version may just be broken. The cure is then another version: see setbacks.py.

        If the job goes on with it all the same, or every version fails, only slowing down is left.
        """
        job, version = self._machine.jobs[job_of(open_round.round.key)], open_round.need.version
        if version == job.last_version or len(self._served(job)) <= 1:
            return False
        failed = self._trials.setdefault((job.id, version), set())
        if len(failed) < TRIAL_ROUNDS:
            failed.add(open_round.round.number)
        return open_round.round.number in failed

    def _note_trouble(
        self, open_round: OpenRound, refused: Bitmap, failed: Bitmap, error: str | bytes, clock: float
    ) -> None:
        throttle = self._throttle(self._machine.jobs[job_of(open_round.round.key)])
        throttle.note_trouble(open_round.round.number, _parts(open_round), refused, failed, clock)
        throttle.error = error or throttle.error
        if OUTAGE.encode() in (error if isinstance(error, bytes) else error.encode()):
            self._missed_store[job_of(open_round.round.key)] = clock

    def _throttle(self, job: Job) -> Throttle:
        if job.id not in self._by_job:
            self._by_job[job.id] = Throttle(job.spec.fanout, job.opened, partial(self._rounds_since, job))
        return self._by_job[job.id]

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
