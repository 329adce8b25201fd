"""Lends a worker's state to the native code that runs it while nothing unusual happens: see ../steady.h."""

from collections import Counter, deque
from operator import attrgetter

from tallyhouse import timers
from tallyhouse.drill._desk import Steady
from tallyhouse.worker import core
from tallyhouse.worker.task import Task

EARLY_S = 0.00051  # the most by which a timer is rounded down

Counts = tuple[int, int, int, int, float, float, float]


def make_steady(lag_ms: Counter[int]) -> Steady:
    times = timers.BEAT_S, timers.GATEWAY_SILENT_S, core.STALL_S, EARLY_S
    return Steady(core._shared_offers, lag_ms, core.FEW_TASKS, *times)


class LendingCore(core.WorkerCore):
    __slots__ = ()

    @property
    def is_steady(self) -> bool:
        """It is connected, means to stay, and is in the middle of nothing."""
        is_leaving = self.hangup or self.draining or self._move_at < float("inf")
        has_more = self._fresh or self._late or self._controls or self._splitter.rest
        return self.welcome is not None and not is_leaving and not has_more

    @property
    def counts(self) -> Counts:
        return (
            self._done,
            self._told,
            self._received,
            self._crowded,
            self.wake_at,
            self._give_up_at,
            self.hurried,
        )

    def take_back(self, counts: Counts, tasks: list[Task], fresh: list[Task], late: list[Task]) -> None:
        self._done, self._told, self._received, _, self.wake_at, self._give_up_at, self.hurried = counts
        self.tasks = {task.ticket[:8]: task for task in sorted(tasks, key=attrgetter("note"))}
        self.running = sum([not task.row for task in tasks])
        self._fresh, self._late = fresh, deque(late)
