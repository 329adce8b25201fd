"""The open rounds in which a worker already counts, so that it does not run one again after a move.

Its new gateway learns of them from their leaders, and a round that is nearly due cannot wait for that.

A forced recovery or a restore may use a round's number again, so a round is known by its input and deadline
too. Either may also lose a receipt, and then need the worker once more. So an old receipt stands only in its
round's last moments.
"""

from collections import OrderedDict
from math import inf

from tallyhouse.timers import ANSWER_S, SEARCH_S
from tallyhouse.worker.task import Task

KEPT = 4096
NEWS_S = 3.0  # after a move, by when the leaders have told the new gateway
SAME_DEADLINE_S = 0.5  # by which two offers of one round may differ


def _round_of(task: Task) -> tuple[bytes, int]:
    return task.ticket[:8], hash(task.offer.input)


class Receipts:
    __slots__ = ("_times", "moved_at")

    def __init__(self) -> None:
        self.moved_at = -inf  # the owner sets it at each welcome but the first
        # By job, round and input: its deadline, when the last receipt came, and how many have.
        self._times: OrderedDict[tuple[bytes, int], tuple[float, float, int]] = OrderedDict()

    def add(self, task: Task, now: float) -> None:
        times, key, deadline = self._times, _round_of(task), task.deadline
        before = times.get(key)
        count = before[2] + 1 if before and abs(before[0] - deadline) < SAME_DEADLINE_S else 1
        times[key] = deadline, now, count
        while len(times) > KEPT or (times and next(iter(times.values()))[0] < now):
            times.popitem(last=False)

    def count(self, task: Task, now: float) -> int:
        """How many this new task's round has given."""
        if now > self.moved_at + NEWS_S or (times := self._times.get(_round_of(task))) is None:
            return 0
        deadline, came, count = times
        stands = now < came + SEARCH_S or now > deadline - ANSWER_S
        return count if stands and abs(task.deadline - deadline) < SAME_DEADLINE_S else 0
