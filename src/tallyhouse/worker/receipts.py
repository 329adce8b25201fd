"""The open rounds in which a worker already counts, so that it does not run one again after a move.

Its new gateway learns of them from their leaders, and a round that is nearly due cannot wait for that.

A forced recovery may use a round's number again, so a round is known by its deadline too. It may also lose
a receipt, and then need the worker once more. So an old receipt stands only in its round's last moments.
"""

from collections import OrderedDict
from math import inf

from tallyhouse.timers import ANSWER_S, SEARCH_S
from tallyhouse.worker.task import Task

KEPT = 4096
NEWS_S = 3.0  # after a move, by when the leaders have told the new gateway
SAME_DEADLINE_S = 0.5  # by which two offers of one round may differ


class Receipts:
    __slots__ = ("_times", "moved_at")

    def __init__(self) -> None:
        self.moved_at = -inf  # the owner sets it at each welcome but the first
        # By job and round: its deadline, and when the receipt came.
        self._times: OrderedDict[bytes, tuple[float, float]] = OrderedDict()

    def add(self, task: Task, now: float) -> None:
        times = self._times
        times[task.ticket[:8]] = task.deadline, now
        while len(times) > KEPT or (times and next(iter(times.values()))[0] < now):
            times.popitem(last=False)

    def cover(self, task: Task, now: float) -> bool:
        """Whether this new task's round has given one."""
        if now > self.moved_at + NEWS_S or (times := self._times.get(task.ticket[:8])) is None:
            return False
        deadline, came = times
        stands = now < came + SEARCH_S or now > deadline - ANSWER_S
        return stands and abs(task.deadline - deadline) < SAME_DEADLINE_S
