"""Promise 8: spaces out a job's inputs by the bytes that their rounds will bring.

Free slots say nothing of how fast a shard can log values, and by the time that they pile up at gateways their
rounds are open. So each start is charged for them, and each seal pays one start back. So does time, since
slow tasks may have any number of rounds open at no cost.
"""

import math
from dataclasses import dataclass

from tallyhouse import limits
from tallyhouse.rounds.replicated.jobs import Jobs
from tallyhouse.rounds.replicated.state import Job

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

    def rounds_left(self, job: Job) -> float:
        """How many more like its last may start now."""
        if job.id not in self._accounts or not (account := self._account(job)).round_bytes:
            return math.inf
        return max(0, math.ceil((WINDOW_BYTES - account.due_bytes) / account.round_bytes))

    def started(self, job: Job, seats: int, rounds: int = 1) -> None:
        """Each has workers for so many seats."""
        account = self._account(job)
        value_bytes = account.value_bytes if account.values else job.spec.aggregate.likely_value_bytes
        account.round_bytes = min(seats * value_bytes, limits.ROUND_BYTES)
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
