from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any

from tallyhouse.drill.fleet.answers import Question
from tallyhouse.drill.fleet.steady import Counts
from tallyhouse.drill.fleet.worker import Worker
from tallyhouse.wire.worker import Offer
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
        ask: Callable[[str, bytes], Question],  # for one that is not there, by its job's name and that key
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

class Steady:
    """The workers that run natively, by descriptor. It calls `take_over` on one that must leave."""

    frames_sent: int
    frames_received: int

    def __new__(
        cls,
        decode: Callable[[bytes], list[Offer]],
        lag_ms: Counter[int],  # where it counts how late it woke each
        few_tasks: int,
        beat_s: float,
        silent_s: float,
        stall_s: float,
        early_s: float,
        /,
    ) -> Steady: ...
    def enter(
        self,
        fd: int,
        worker: Worker,
        desk: Desk,
        sent: list[Task],
        counts: Counts,
        until_resend: int,
        factor: float,
        muted_until: float,
        tray: memoryview | None,
        /,
    ) -> bool:
        """Empties the desk, unless it returns False because some task is not plain."""

    def leave(self, fd: int, /) -> tuple[Counts, list[Task], list[Task], list[Task], int]:
        """Fills the desk again. Returns all tasks, the unsent fresh and late ones, and `until_resend`."""

    def read(self, ready: list[tuple[int, int]], clock: Callable[[], float], /) -> list[tuple[int, int]]:
        """Takes what epoll found, and returns that which is not its own."""

    def wake(self, now: float, most: int, /) -> bool:
        """Wake so many of those that are due. Returns whether the next call would go on with the rest."""

def prefetch(roots: list[Any], types: tuple[type, ...], now: float, /) -> None:
    """Bring into the CPU's cache the roots, what they refer to, and so on through objects of these types.

    A desk leads to the tasks that have finished by `now`.
    """
