"""Promises 3 and 8: a job whose open rounds already cost its leader more than its share starts no more.

Jobs take turns for looks and for seals, so a costly job delays only its own rounds. That shows in no lag of
the shard's, and overload.py sheds nothing for it. Yet each further round would seal later than the last.
The same goes for a job whose values come faster than they are logged, and would fill the gateways.
"""

import math
from dataclasses import dataclass

from tallyhouse import limits
from tallyhouse.rounds.leading.open_rounds import OpenRounds
from tallyhouse.rounds.leading.starting.lag import SUSTAIN_S, bearable_s
from tallyhouse.rounds.replicated.jobs import Jobs
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.wire.mesh import round_key

EXPLAINED_S = 3.0  # after a start was last held back, since such a job is in and out of arrears
WINDOW_BYTES = limits.ROUND_BYTES
BYTES_PER_S = 32 * limits.MIB  # by which a job's open rounds may grow
RECENT_VALUES = 64  # about so many, whose mean size is expected


@dataclass(slots=True)
class _Account:
    settled: int
    at: float
    due_bytes: float = 0.0  # it is negative if more rounds have just sealed than started
    round_bytes: float = 0.0  # of the last start
    value_bytes: float = 0.0  # the mean,
    values: int = 0  # of so many


class ValuesDue:
    """Spaces out a job's inputs by the bytes that they will bring, before those can pile up at gateways.

    Each seal pays one start back. So does time, since slow tasks may have any number of rounds open.
    """

    def __init__(self, jobs: Jobs) -> None:
        self._jobs, self._clock = jobs, 0.0
        self._accounts: dict[int, _Account] = {}  # by job

    def follow(self, backed_up: set[int], clock: float) -> None:
        """Call it for each entry. A job whose values have piled up saves up no starts."""
        self._clock, jobs = clock, self._jobs
        if len(self._accounts) > len(jobs):
            self._accounts = {id: each for id, each in self._accounts.items() if id in jobs}
        for account in map(self._account, filter(None, map(jobs.get, backed_up))):
            account.due_bytes = max(0.0, account.due_bytes)

    def note(self, sizes: dict[int, list[int]]) -> None:
        """Of values that have come, by job."""
        for job in filter(None, map(self._jobs.get, sizes)):
            account, new = self._account(job), sizes[job.id]
            kept = min(account.values, RECENT_VALUES)
            account.values = kept + len(new)
            account.value_bytes = (kept * account.value_bytes + sum(new)) / account.values

    def value_bytes(self, job: Job) -> float:
        """The size that is expected of its next."""
        account = self._accounts.get(job.id)
        return account.value_bytes if account and account.values else job.spec.aggregate.likely_value_bytes

    def rounds_left(self, job: Job) -> float:
        """How many more like its last may start now."""
        if job.id not in self._accounts or not (account := self._account(job)).round_bytes:
            return math.inf
        return max(0, math.ceil((WINDOW_BYTES - account.due_bytes) / account.round_bytes))

    def started(self, job: Job, seats: int, rounds: int = 1) -> None:
        """Each has workers for so many seats."""
        account = self._account(job)
        account.round_bytes = min(seats * self.value_bytes(job), limits.ROUND_BYTES)
        account.due_bytes += rounds * account.round_bytes

    def _account(self, job: Job) -> _Account:
        """Brought up to date."""
        if job.id not in self._accounts:
            self._accounts[job.id] = _Account(job.settled, self._clock)
        account = self._accounts[job.id]
        due_bytes = account.due_bytes - (job.settled - account.settled) * account.round_bytes
        left_bytes = max(0.0, abs(due_bytes) - (self._clock - account.at) * BYTES_PER_S)
        account.due_bytes = math.copysign(left_bytes, due_bytes)
        account.settled, account.at = job.settled, self._clock
        return account


class Arrears:
    def __init__(self, jobs: Jobs, rounds: OpenRounds) -> None:
        self.values = ValuesDue(jobs)
        self._rounds, self._clock = rounds, -math.inf
        self._put_off_since: dict[int, float] = {}  # by job: every entry since has lacked time for its seal
        self._backed_up: set[int] = set()  # jobs: see gateway/room.py
        self._held_at: dict[int, float] = {}  # by job

    def follow(self, put_off: set[int], backed_up: set[int], clock: float) -> None:
        """Call it for each entry, with the jobs whose seals it had no time to finish."""
        self._backed_up = backed_up
        self.values.follow(backed_up, clock)
        self._clock, now = clock, self._rounds.looks.now
        self._put_off_since = {job: self._put_off_since.get(job, now) for job in put_off}
        self._held_at = {job: at for job, at in self._held_at.items() if at > clock - EXPLAINED_S}

    def holds(self, job: Job) -> bool:
        """Whether the job must start no round now."""
        wait_s = self._rounds.looks.wait_s(job.id)
        is_behind = wait_s > bearable_s(job.spec.deadline) or self._has_seals_queued(job)
        is_held = is_behind or job.id in self._backed_up or not self.values.rounds_left(job)
        if is_held:
            self._held_at[job.id] = self._clock
        return is_held

    def explain(self, job: Job) -> str:
        if job.id not in self._held_at:
            return ""
        effect = "some of its starts are skipped" if job.spec.every else "its inputs wait to start"
        return f"the shard is overloaded by this job's open rounds, so {effect}"

    def _has_seals_queued(self, job: Job) -> bool:
        """One slow seal is no queue, until the job's next round could close too."""
        if self._rounds.looks.now - self._put_off_since.get(job.id, math.inf) <= SUSTAIN_S:
            return False
        key = round_key(job.id, job.next_unsettled(job.sealed + 1))
        if (after := self._rounds.awake.get(key)) is None:
            return self._rounds.quiet.is_full(key)
        may_close_early = after.round.spec.close != "deadline"
        return after.round.due <= self._clock or (may_close_early and after.grace_ends <= self._clock)
