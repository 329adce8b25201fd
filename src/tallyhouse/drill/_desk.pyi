from collections.abc import Callable, Iterator
from typing import Any

from tallyhouse.drill.fleet.answers import Question
from tallyhouse.worker.results import Result
from tallyhouse.worker.task import Task

_HeldUntil = Callable[[Task, float], float]

class Desk:
    """One worker's running tasks. A task's note is the number of its records.TASK in `rows`."""

    def __new__(
        cls,
        worker: int,
        rows: bytearray,
        epoch: float,
        questions: dict[bytes, Question],  # by job and origin
        ask: Callable[[Task], Question],  # for one that is not there
        fates: Iterator[float],
        fail: Callable[[int], Result],
        /,
    ) -> Desk: ...
    def start(self, tasks: list[Task], factor: float, held_until: _HeldUntil, /) -> None:
        """Give each task its row and its fate, `factor` times as long."""

    def put_off(self, delay_s: float, held_until: _HeldUntil, /) -> None:
        """Make every task finish this much later, and ask afresh when its result is due."""

    def catch_up(self, now: float, finish: Callable[[Task, Result, float], None], /) -> None:
        """Hand over the tasks that have finished by now, in order, each with its own time."""

    def next_due(self, latest: float, eager: bool, /) -> float:
        """When a running task's result is first due, or `latest`. If `eager`, each is due as it finishes."""

    def sent(self, tasks: list[Task], now: float, /) -> None: ...
    def answered(self, tasks: list[Task], now: float, /) -> None: ...

def prefetch(roots: list[Any], types: tuple[type, ...], now: float, /) -> None:
    """Bring into the CPU's cache the roots, what they refer to, and so on through objects of these types.

    A desk leads to the tasks that have finished by `now`.
    """
